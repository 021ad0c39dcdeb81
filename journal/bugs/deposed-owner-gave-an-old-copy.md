# A deposed owner's old copy passed for the best

**Found by** a model tester.

**How it showed.** Five nodes were parted two to three, with the owner on the small side. After `jobs` and `fetch` had shown 10 gates, a client that reached only the small side got 36 from `fetch` and `store export`, with exit code 0. `fetch --force` replaced the 10 by 36.

**Cause.** Without control, `fetch` had no doubt as long as any owner answered. It knew of that owner from a minority of the notes, and the owner answered with a copy that it had saved before the cut.

**Fix.** Without control, `fetch` asks a majority of the notes for the latest owner before it writes. If none answers, or it names a later owner, the result gets a fault. Without control, the result of a running circuit also replaces no cheaper file, even with `--force`.

**Cost.** A `fetch` without control reads the notes once more for each running circuit. Without a majority of them it waits a third of `--timeout` and exits with 1, even if the owner was never replaced: a client cannot tell dead nodes from a partition.

**What is left,** from reading and not seen. A successor saves its address beside its work, so for a moment it may have reported a best that a majority of the notes cannot lead to. And a client that reaches control, but only a minority of the notes, may miss a fetched copy that is cheaper than the reported best.

**Test.** `the_copy_of_a_deposed_owner_is_in_doubt` in the scripted `shown.rs`.

**A replaced test.** `a_circuit_that_loses_three_replicas_comes_back_checked_and_stale` demanded exit code 0 of a `fetch` that reaches two of five nodes. A client cannot tell that from the partition above. The test now demands 1 and a fault, and the same checked result. No tester has judged that change.
