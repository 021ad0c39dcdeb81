# The log of an abandoned group kept its node from being ready

**Found by** seed 51 of the cluster's simulation, at `35a4a57b`.

**Cause.** A blackout undid the removal of an abandoned group's logs, after control had been told that they were gone. An old disk does the same. A status left out such a stray log only while it was open and had answered
nobody. This one heard of its seat's later holder from another stray log, and stopped. Its node was then not ready until the job was deleted.

**Fix.** A log that control knows nothing of also counts as stray if it has been replaced, or answers without having caught up. Any other stop still shows.

**Not done:** to sync each removal. That would not help after an old disk.

**Cost.** None.

**Tests.** `crates/cluster-sim/tests/scripted/strays.rs`
