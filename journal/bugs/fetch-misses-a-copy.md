# `fetch` misses a copy that was fetched on the other side of a partition

**Found by** a model tester by reading, and shown by another.

**Symptom.** Three holders of a region and of the job's files were cut off with a client, which saved a diff and fetched its gain. A later `fetch` on control's side gave the result without that gain, with exit code 0.

**Cause.** By reading: the copy is recorded only on those three, and `FileGroup::notes` falls back to a minority in silence.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_fetch_misses_a_copy_that_was_fetched_on_the_other_side`, which is expected to fail.
