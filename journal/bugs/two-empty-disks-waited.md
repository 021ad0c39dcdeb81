# Two empty disks waited for each other, circuit by circuit

**Found by** a tester of the operator's tools.

**How it showed.** A cluster with 2,400 circuits was started with two empty folders, and took over a minute to be ready.

**Cause.** After a start of all five, each replica needs all four peers. The two nodes copied 16 circuits at a time in different orders, and a replica kept its turn for 10 s while it waited for the other node's.

**Fix.** A replica that has nothing left to copy gives up its turn, and waits asleep.

**Cost.** A circuit that is still being written to may read its log more than once.

**Test.** `a_replica_that_only_waits_for_its_peers_gives_up_its_turn_at_once` (node).
