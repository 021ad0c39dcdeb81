# A cut-off worker with an exhausted tile idled

**Found by** a reading of the code against the promise that cut-off workers never idle for 10 s.

**How it showed.** A job had 500 tiny circuits and one of 1,500 gates. The store was paused while the worker held a tiny one, and the worker searched no more.

**Cause.** It held no other gates, and could fetch none.

**Fix.** With its first tile of a batch, a node fetches a *reserve*: 1,000 gates of a circuit that is drawn by size, under no lease (`worker/src/reserve.rs`).
A worker whose tile is exhausted, or whose circuit has ended, searches that after 5 s. Its wins are remembered, like any standby's.

**What lost.** Keeping the last tile that was not exhausted needs no request, but a worker may never have had one.

**Cost.** One small request for each node and job, and again when that circuit ends. Workers of one node that are cut off together search the same gates.
If the reserve's own job ends during the partition, no other can be fetched.

**Test.** `a_worker_that_is_cut_off_with_an_exhausted_tile_searches_another_circuit` (regraft).
