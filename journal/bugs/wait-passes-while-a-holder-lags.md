# `status --wait` passes while a holder lacks diffs

**Found by** a model tester of the operator's tools.

**Symptom.** Two nodes were wiped and then cut off, and diffs were saved to a group from `store create`. After the cut, the wait passed while one of them still lacked those diffs. It was seen twice, and the one that was timed lasted 0.7 s. Eight cuts of one node with no wipe did not show it, nor did seven later tries with two wiped nodes, so it has no test.

**Cause.** By reading: `status` compares the replicas' contents only for retired groups.

**Fix.** None yet: it is [open](../../README.md#known-issues).
