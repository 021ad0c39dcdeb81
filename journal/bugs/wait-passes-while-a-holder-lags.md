# `status --wait` passes while a holder lacks diffs

**Found by** a model tester of the operator's tools.

**Symptom.** Two nodes were wiped and then cut off, and diffs were saved to a group from `store create`. After the cut, the wait passed while one of them still lacked those diffs. It was seen twice, and the one that was timed lasted 0.7 s. Eight cuts of one node with no wipe did not show it, nor did seven later tries with two wiped nodes.

**Cause.** By reading: `status` compares the replicas' contents only for retired groups.

**Fix.** It compares them for any group that has not grown between its two samples. In one that grows, a replica hears at once what it lacks.

**Cost.** None that was seen.

**Test.** `a_replica_that_lacks_a_saved_diff_is_not_ready_though_its_group_is_in_use`. It keeps the cut in place, since the moment after one cannot be held. The tester's case was not run again.
