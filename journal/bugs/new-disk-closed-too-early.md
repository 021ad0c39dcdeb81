# A fresh best was lost when one disk was replaced beside a half-saved closure

**Found by** a reading of the fix for [half-closed groups](best-lost-after-half-closing.md), and then shown on real nodes behind proxies.

**How it showed.** A job's closure reached one disk, and its client died. Three other replicas then weighed a late diff, and `store best` gave 0 gates as fresh. All nodes
restarted, one of the three from an older copy, and `store best` gave the bare input as fresh. Without the old copy it stayed at 0.

**Cause.** A selection counts if three replicas held it before a closure. No reader had named it, since none had heard of the closure. The restored disk copied the closure first,
which left two.

**Fix.** Each status tells its sender's ceiling, unless a closure names that. A replica that is catching up leaves out its first closure until it holds the ceilings of enough peers
to catch up from (`store/src/replica/ceilings.rs`). One of those had whatever has counted. The order is in its log, so no stored format changes.

A replica could also log a peer's closure before a selection that it had just taken in. Nobody could have copied that ceiling first, so it now ends its own entry before.
A selection in the same entry as the closure counts as copied.

**What lost.** A reader cannot tell this state from a late selection that never counted, so it could only say stale for ever. Naming the selection at the end of catching up
could beat a best that the closer has just found final. Raising the ceiling in memory alone is lost in the next blackout.

**Cost.** Protocol regraft/7, and up to about 25 bytes in each status. A replica that has missed a closure may fetch it twice, and copies no further while too few peers run.

**Limit.** The wait is bounded, so that it can never keep a replica from catching up. If a peer tells its ceiling and then stays away for two minutes, and no other has that selection,
the closure is taken, [deferred](four-closed-too-early.md). A log that keeps its closure while damage takes an earlier selection counts as a lost disk, and is not put in order again.

**Tests.** `a_new_disk_copies_a_selection_that_may_have_counted_before_the_closure`, `a_new_disk_catches_up_at_once_though_a_ceiling_came_in_one_round_with_the_closure`
and `what_any_replica_has_shown_outlives_closures_partitions_and_new_disks` (sim). The last also passed with 8,000 seeds.
