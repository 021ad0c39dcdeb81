# A restart beside two dead machines hangs a job

**Found by** a model tester of the rule for absent holders.

**Symptom.** Two of five machines died, and the process of a third restarted. 137 s after the deadline the circuit was `running` with no error, and `wait` had not returned (3 of 3 runs). `cluster remove` of both did not help, and starting them did. On seven machines the circuit was postponed, but only after `--repair-after`. 0.4.0 hangs too.

**Cause.** A replica that has only restarted is not called behind. So control sees a majority, and neither a holdup nor an absence.

**Fix.** None yet: it is [open](../../README.md#known-issues), so no fix has confirmed the cause.

**Test.** `test_known_issue_a_restart_beside_two_dead_machines_hangs_a_job`, which is expected to fail.
