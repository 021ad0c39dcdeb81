# Many new jobs at once aborted a searching node

**Found by** a tester of [the fix that lifted the cap on reliefs](33rd-new-job-waited.md).

**How it showed.** 100 jobs of 50,000 gates began together. A node of 4 GiB started a relief for each, and aborted within 25 s. With the cap of 32, one of 2 GiB did too.

**Cause.** A relief was seated if the node was not short of memory at that moment. All were seated before any had grown.

**Fix.** Beyond four, a node needs 128 MiB spare for each relief that it has. In the same case it now maps 1.5 GB at most.

**Cost.** More jobs wait on a small node, and some of those 100 end unsearched, with exit 1. **What failed.** Putting the cap back, as the tester showed.

**Test.** `reliefs_that_start_together_fit_in_what_is_spare`. It passes the spare memory in, so it does not compile against the old code; the tester's script shows the abort.
