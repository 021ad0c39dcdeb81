# A worker that runs through a whole restore exits

**Found by** a model, while it [mended the refusal of workers](whole-restore-refused-later-copies.md).

**Symptom.** The storing nodes are restored while a worker runs on. The worker exits with 2, and joins when it is started again.

**Cause.** It has followed decisions that the restored control lacks. A worker forgets its history only when it starts.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_a_worker_that_runs_through_a_whole_restore_exits`, which is expected to fail.
