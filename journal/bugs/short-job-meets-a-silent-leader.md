# A short job fails if the leader has just fallen silent

**Found by** a model developer of [control](../control-by-progress.md).

**Symptom.** A job of 2 or 3 s that begins as the leader falls silent fails. A leader with a slow disk that reaches only half of the voters can take over 15 s to hand over.

**Cause.** An election takes up to 2.8 s, and no job begins without a leader. In the second case, each quick sync clears the leader's stall.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_a_short_job_fails_if_controls_leader_has_just_fallen_silent`, which is expected to fail.
