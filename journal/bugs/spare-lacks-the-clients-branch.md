# A client could not follow a spare from a selection that the spare lacks

**Found by** a reading of the code, and shown in the simulation only. A paused client had checked a selection that was not on the way to the pick from which nodes then moved its circuit. With the old
group gone, it never followed the move, and wrote its old best as stale.

**Cause.** It asked for the way from its own selection, and a spare holds only the way from the root. At a job's end it did not look for spares at all.

**Fix.** If whoever shows the pick lacks the client's selection, the client checks that region again from its root (`Sources::lack_start`). The end uses spares too.

**Cost.** One more question for each left group that has a spare, and in that case a second check of the region.

**Test.** `the_client_follows_a_spare_that_lacks_the_selection_which_it_has_checked` (job).
