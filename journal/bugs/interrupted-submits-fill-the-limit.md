# Interrupted submits fill the limit of circuits

**Found by** a model tester of [that limit](../finished-circuits.md).

**Symptom.** On nodes of 1 GiB, two submits of 60,000 files are interrupted. Each later one of that size is refused with exit code 2, and the advice to give the nodes more memory or "delete jobs sooner".

**Cause.** Ctrl-C deletes the job, and a deleted job's circuits count until it is purged, after a week.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** None.
