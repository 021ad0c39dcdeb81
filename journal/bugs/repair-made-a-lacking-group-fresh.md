# A repair made a group fresh that lacked confirmed diffs

**Found by** a model tester. Two of a diff's three holders were restored from copies, and the third was cut off. Reads were stale until its seat moved, and then fresh at 38 gates for 18.

**Cause.** Control counted a restarted replica as caught up, so it moved the seat as if three others had everything.

**Fix.** After a start, control waits for a replica's word on each searched group. If fewer than three have given it when a seat moves, the old holder is unheard. Files and retired groups are left out, and so [at first](blackout-made-a-group-whole.md) was a region whose other holders had all restarted.

**Cost.** One report for each searched group after a start. After a blackout, a stored group with a missing holder is stale until that is back or removed.

**Test.** `a_seat_that_moves_before_three_others_have_caught_up_again_leaves_its_holder_unheard`.
