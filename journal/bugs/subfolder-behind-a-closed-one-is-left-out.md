# A subfolder behind a closed one is left out

**Found by** a model tester of the last fixes.

**Symptom.** A subfolder of inputs lay in a folder of mode 644, as after `chmod -R 644`, or behind a link into a closed folder. `optimize` and `verify` left it out and exited with 0.

**Cause.** The listing takes an entry that it cannot examine for no folder.

**Fix.** None yet: it is [open](../../README.md#known-issues), so no fix has confirmed the cause.

**Test.** `test_known_issue_a_subfolder_behind_a_closed_one_is_left_out`, which is expected to fail.
