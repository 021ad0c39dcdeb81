# `store export` of a stored group goes back

**Found by** a model tester of the rule for shown results.

**Symptom.** Two replicas of a group from `store create` missed some diffs, and a fresh `store best` showed their gain. Once the other three were cut off, `store export` wrote a dearer circuit and exited with 0, though control answered.

**Cause.** The export takes the best of the replicas that answer, and compares it with nothing that was shown.

**Fix.** None yet: it is [open](../../README.md#known-issues), so no fix has confirmed the cause.

**Test.** `test_known_issue_an_export_of_a_stored_group_goes_back`, which is expected to fail.
