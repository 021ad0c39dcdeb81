# `status` omits a kept log, and waits for an adopted job

**Found by** a model developer, by reading, and in [a trial](../union/second-trial.md).

**Symptom.** A node keeps an abandoned log for its diffs, and `status` does not name it. A job that was adopted from two of its five holders fails `status --wait` until it is deleted, though its result is final.

**Cause.** A stray log is in no group that control repairs. The adopted job's groups may lack a diff, and nothing can show that they do not.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** None.
