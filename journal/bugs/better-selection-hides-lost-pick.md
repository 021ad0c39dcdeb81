# A better selection hid that a round's pick was lost

**Found by** a reading of the code, and shown in the simulation only. After a restore a region can reach a better selection than the one that a later round was cut from, by another way. That round then
counted, and its cost was given as fresh, with no proof.

**Cause.** A group was taken to hold a pick if its best ranked as well.

**Fix.** Unless the best is the pick itself, the replicas are asked for the pick (`Holding` in `job/src/regions/sources.rs`). It is lost if a majority that has caught up lacks it and no spare shows it. With too
few answers the read is stale.

`status` at first asked no such question, and still counted the round. It now shares that code (`Lineage::losses`).

**Cost.** `store best` and `status` wake those left groups that gained after their pick, which only a move leaves.

**Tests.** `a_better_selection_does_not_hide_that_a_pick_is_lost` and `a_better_selection_does_not_hide_a_lost_pick_from_status` (job).
