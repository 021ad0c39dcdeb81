# A worker that was cut off while it rested idled for 12 s

**Found by** a reading of the code against the promise that cut-off workers never idle for 10 s. The [pause in `regions-flood`](regions-flood-stall.md) is another matter: those workers searched throughout.

**Cause.** While the store is behind, a worker rests until its last harvest is saved or its extension ends, and then waits 2 s for an answer. In a crowd of 1,000 an extension lasts 10 s.

**Fix.** It searches again after 6 s of rest.

**Cost.** In a flood of over 600 workers on one group, each searches for up to 4 s of an extension, and has longer proofs in hand.

**What still waited.** A worker whose tile had [nothing left to try](cut-off-worker-had-nothing-to-try.md).

**Test.** `a_worker_that_is_cut_off_never_idles_for_10_s_whatever_it_was_last_told` (worker).
