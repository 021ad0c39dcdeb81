# A better selection hid that a round's pick was lost

**Found by** a reading of the code, and shown in the simulation only. After a restore a region can reach a better selection than the one that a later round was cut from, by another way. That round then
counted, and its cost was given as fresh, with no proof.

**Cause.** A group was taken to hold a pick if its best ranked as well.

**Fix.** Unless the best is the pick itself, the replicas are asked for the pick (`Holding` in `job/src/regions/sources.rs`). It is lost if a majority that has caught up lacks it and no spare shows it. With too
few answers the read is stale.

**Cost.** `store best` wakes those left groups that gained after their pick. `status` asks no such question, so its `best_cost`, which is never marked fresh, can still count such a round.

**Test.** `a_better_selection_does_not_hide_that_a_pick_is_lost` (job).
