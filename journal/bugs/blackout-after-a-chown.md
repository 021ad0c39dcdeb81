# A blackout after a `chown -R` needs every voter

**Found by** a model tester of [the fix for ordinary steps](ordinary-steps-cost-the-leader.md).

**Symptom.** The folders of seven running nodes got a `chown -R` that changed no owner. After a blackout, six came back and control got no leader. Without the `chown` six suffice.

**Cause.** Not traced. The folders seem to pass for restored copies, for which control waits for every voter.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_a_blackout_after_a_chown_needs_every_voter`, which is expected to fail.
