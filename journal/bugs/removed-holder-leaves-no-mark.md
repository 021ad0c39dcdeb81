# A result has no mark after its awaited holder is removed

**Found by** a model tester of [the wait for a third holder](final-without-the-third-holder.md).

**Symptom.** Two diffs are saved on three nodes. Two of those come back from older copies, and the third is down, so the circuit is postponed. After `cluster remove` of the third, as `status` advises, it ends final with 38 gates where the diffs give 34. It is not `incomplete`, and `fetch` exits with 0. That showed in 2 of 2 runs.

**Cause,** by reading. `is_lost_by` wants three forfeited holders, and a replica that never caught up after its restart counts as none. The cause is older than that wait, which now sends all such circuits this way.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_the_removal_of_a_holder_beside_two_restarted_ones_leaves_no_mark`. `they_wait_no_longer_once_it_is_removed` demands that there is no mark, so a fix must change it.

A later model tester showed the same after a wipe of that holder, in 3 of 3 runs.
