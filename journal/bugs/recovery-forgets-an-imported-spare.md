# A recovery forgets an imported group's spare

**Found by** a model tester of the rule for shown results.

**Symptom.** Only the spare was left of a group of 0.3.0, and `status --wait` passed. After `cluster recover` with no log of control, it failed for good.

**Cause.** It seems that only control's log knew that the spare stands for the group.

**Fix.** None yet: it is [open](../../README.md#known-issues), so no fix has confirmed the cause.

**Test.** None.
