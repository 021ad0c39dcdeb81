# A heal just before the deadline leaves diffs out

**Found by** a model tester of the rule for absent holders.

**Symptom.** A partition of three holders of the first round healed 3.35 to 3.8 s before the deadline. The result was final and unmarked at 16,000 gates, where the saved diffs leave 10,000 (5 of 5 runs). It did not show at 3.2, 4.0 or 4.3 s.

**Cause.** The end of the search stops the carrying of late diffs. The owner then neither waits for the groups that are unsettled nor marks its result.

**Fix.** None yet: it is [open](../../README.md#known-issues), so no fix has confirmed the cause.

**Test.** None.
