# A recovery that lacks a circuit's pieces loses their gain

**Found by** a model tester of [the fix for lost rounds](lost-round-did-not-count.md).

**Symptom.** The recovered log had the upload but not the pieces, and every group's log was whole. `jobs` had shown 1,376,863 of 1,855,719 two-qubit gates. The result was final with 1,855,719, and neither `stale` nor `incomplete`. With no worker left, `fetch` exited with 1 and said that it was not searched.

**Cause.** By reading: a piece's drafts are in its own group of files. A successor takes the pieces only from control, and so founds new ones.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_a_recovery_loses_the_gain_of_pieces`, which is expected to fail.
