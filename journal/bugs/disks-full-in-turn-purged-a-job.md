# Disks that were full one at a time purged a deleted job

**Found by** a model tester of the [rule for short disks](../only-a-request-destroys.md), before any release had it.

**Symptom.** On three nodes, one disk after another was full for 12 s, with 98% free and a clean `status --wait` between. The deleted jobs were purged everywhere, in 4 of 4 runs.

**Cause.** A quota does not show in the free room, so a replica that has stopped for lack of room on a roomy disk counts as one, for ten minutes. A replica that had stopped on the full disk, and was not yet tried again, passed for that. Two such nodes were most of the holders.

**Fix.** A stoppage counts only if it came while every look had shown room.

**Left.** A disk that fills and empties between two looks, a quarter of a second apart, still passes for a quota.

**Cost.** A true quota is acted on at the replica's next try.

**Test.** `disks_that_are_full_in_turn_purge_nothing`.
