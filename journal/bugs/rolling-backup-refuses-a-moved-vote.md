# A whole restore refuses a late copy whose vote has moved

**Found by** a model tester of [the fix for later copies](whole-restore-refused-later-copies.md).

**Symptom.** Nodes were stopped, copied and started in turn, and votes moved meanwhile. After a whole restore, the last copy was refused as another history if it had a log of control, and started late or was no voter in the other logs. `cluster recover --readmit` brings it in, with its folder `control` moved away.

**Cause.** That fix takes only copies that have no log of control.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_a_whole_restore_refuses_the_last_copy_of_a_former_voter`, which is expected to fail.
