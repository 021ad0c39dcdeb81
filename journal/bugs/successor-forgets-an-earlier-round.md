# A new owner forgets the late diffs of an earlier round

**Found by** a model tester of the rule for absent holders.

**Symptom.** Three holders of a region of the first round confirmed diffs while they were cut off. In the third round they were back, and the owner was cut off for 12 s. The result was final and unmarked at 800 gates, where the saved diffs leave 780 (4 of 4 runs).

**Cause.** A new owner collects only the last ended round and those that control lists. An absence that ends with no succession and no postponement leaves no record.

**Fix.** None yet: it is [open](../../README.md#known-issues), so no fix has confirmed the cause.

**Test.** None.
