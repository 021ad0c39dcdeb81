# A new leader starts a postponed job's `--keep` anew

**Found by** a model developer, by reading.

**Symptom.** A job with `--keep 15s` is postponed, and control's leader is killed 10 s later. Five seconds after it was due to be deleted, `jobs` lists it as running. Without the kill it is gone.

**Cause.** Only the leader's memory has the time at which the job was postponed.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_a_new_leader_starts_the_keep_of_a_postponed_job_anew`, which is expected to fail.
