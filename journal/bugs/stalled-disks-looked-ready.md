# A circuit stayed on three stalled disks

**Found by** a tester of the store, by reading. With `fsync` blocked on three of a group's nodes, nothing was saved, `status --wait` succeeded, and
the circuit had not moved after 60 s.

**Cause.** A node answers roll calls and reads of the best from the status of its replica's last round, however long ago that ended.

**Fix.** A replica whose sync has taken 10 s is not ready until that ends. In the same trial the circuit moved after 26 s.

**Cost.** Such a replica answers no read, so a read that needs it is stale. Stalls in other calls needed [another fix](stall-outside-a-sync.md).

**Test.** `a_replica_is_away_while_its_disk_stalls` (node). It feigns the stall; the blocked `fsync` was tried by hand.
