# A refused drain goes on

**Found by** a model tester of the rules for keeping saved data.

**Symptom.** One of six nodes was being drained when another died. The command exited with 2 and the words of a refusal, but the node stayed draining. New groups got four replicas although five machines ran (3 of 3 runs in which the death came in time).

**Cause.** The command gives up without taking its drain back, and control takes one back only after `--repair-after`.

**Fix.** None yet: it is [open](../../README.md#known-issues), so no fix has confirmed the cause.

**Test.** `test_known_issue_a_refused_drain_goes_on`, which is expected to fail.
