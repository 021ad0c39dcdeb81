# `--from latest` hides the gain of the job before

**Found by** a model, by reading the manual against its promises.

**Symptom.** Tuesday's job lacks an input that Monday's had. On Wednesday, `--from latest` carries nothing for it.

**Cause.** An output folder names what it could not carry, but a job does not.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_the_latest_job_hides_the_gain_of_the_one_before`, which is expected to fail.
