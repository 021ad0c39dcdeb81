# `fetch` misses a copy that was fetched on the other side of a partition

**Found by** a model tester by reading, and shown by another.

**Symptom.** Three holders of a region and of the job's files were cut off with a client, which saved a diff and fetched its gain. A later `fetch` on control's side gave the result without that gain, with exit code 0.

**Cause.** By reading: the copy is recorded only on those three, and `FileGroup::notes` falls back to a minority in silence.

**Fix.** `fetch` reads the notes of an unfinished circuit once from a majority that lacks no former holder, also if control has adopted the job. If it cannot, the result gets a fault and replaces no cheaper file. See [the options](../all-that-is-on-record.md).

**Cost.** One more read for each group of files. While three holders of that group are away, `fetch` of its unfinished circuits waits a third of `--timeout`, writes them, and exits with 1. That ends with their return or removal.

**Tests.** `a_copy_that_absent_holders_may_have_is_not_missed_in_silence` (scripted), and `fetch_doubts_that_it_has_a_copy_that_was_fetched_on_the_other_side` on real nodes.

**Changed tests.** Two in `regions::moves` kill five replicas of a region, which may be holders of the files too, and demanded exit code 0. They now accept 1 if the cause is this doubt, and demand the same result. One had failed once before: control had no leader within its `--timeout` of 2 s, and three holders of the files were among the dead.
