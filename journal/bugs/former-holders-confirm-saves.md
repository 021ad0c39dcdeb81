# Three former holders still confirm saves

**Found by** a model, by reading.

**Symptom.** Three holders of a group are cut off for longer than `--repair-after`, and control gives their seats to others. A client that reaches only those three gets `saved` from them. The diff is on three disks, and is merged when they return. Until then the group's reads lack it.

**Cause.** A save asks only the replicas, so that it works without control. Nothing tells the three that they have lost their seats.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_three_former_holders_confirm_a_save`, which is expected to fail.
