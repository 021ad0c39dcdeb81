# A late copy admits folders that a restore has left behind

**Found by** a model tester of [the fix for later copies](whole-restore-refused-later-copies.md), which brought it in.

**Symptom.** Twelve nodes were restored, and the copy of one with no vote had been made last. Another node with no vote was not restored. It was later taken with its folder, which should have been refused as another history. Its deletions are doubted, so nothing is purged.

**Cause.** Taking the late copy counts as `cluster recover --readmit`, which admits every folder that has no log of control.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_a_late_copy_admits_a_folder_that_the_restore_left_behind`, which is expected to fail.
