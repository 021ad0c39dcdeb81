# A jump of the owner's clock ends a job

**Found by** a model tester of the rules for keeping saved data.

**Symptom.** The steady clock of a circuit's owner jumped by two hours, and a job of an hour was final at once (2 of 2 runs). Nothing was purged. 0.4.0 does the same.

**Cause.** The owner turns the deadline into an instant of its own steady clock, and does not ask control when that has come.

**Fix.** None yet: it is [open](../../README.md#known-issues), so no fix has confirmed the cause.

**Test.** `test_known_issue_a_jump_of_the_owners_clock_ends_a_job`, which is expected to fail.
