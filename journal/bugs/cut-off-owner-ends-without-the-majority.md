# A cut-off owner ends its circuit without the majority's diffs

**Found by** a model tester of the rule for absent holders.

**Symptom.** One partition cut off the owner with three replicas each of the region and of the job's files. Both sides confirmed diffs. After the heal the result was final and unmarked at 20 gates, where the saved diffs leave 10 (2 of 2 runs).

**Cause.** The three old replicas still pass for the whole group, so the deposed owner saves a last result without control. The next owner takes that if it reaches the reported best.

**Fix.** None yet: it is [open](../../README.md#known-issues), so no fix has confirmed the cause.

**Test.** None.
