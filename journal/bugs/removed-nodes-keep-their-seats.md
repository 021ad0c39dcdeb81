# Removed nodes keep their seats

**Found by** a model tester of the rules for keeping saved data.

**Symptom.** Two of five machines died and were removed. After a restart the other three showed and saved nothing, and `status` advised to start the removed nodes. With one removed, reads stayed stale. Adding machines mended both (2 of 2 runs).

**Cause.** A removed node keeps its seat if no other machine can take it. The restarted holders count as serving, so no successor is planned.

**Fix.** None yet: it is [open](../../README.md#known-issues), so no fix has confirmed the cause.

**Test.** `test_known_issue_removed_nodes_are_awaited_after_a_restart`, which is expected to fail.
