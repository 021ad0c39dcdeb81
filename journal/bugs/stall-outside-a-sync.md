# A disk that stalled outside a sync was not noticed

**Found by** a reading of the fix for [stalled syncs](stalled-disks-looked-ready.md).

**How it showed.** A replica that was stuck in reading its log or index, or in a library's file, went on answering roll calls as ready.

**Cause.** Only the commit at the end of a round was timed.

**Fix.** Every call to a replica's disk is timed, and so are those to the libraries and the data folder, which count for all replicas. A node that is stuck there gets no new circuit.

**Cost.** A lock and a reading of the clock for each call.

**What failed.** Timing whole rounds: one that reads a large log or checks a large input takes long on a healthy disk.

**Tests.** `a_disk_that_stalls_outside_a_sync_is_noticed`, `each_call_to_a_disk_is_timed_for_as_long_as_it_lasts` (node).
