# Gain that was saved after a round's cut had to be found again

**Found by** a reading of the history. A coordinator waits a few seconds for a region's last diffs. What came later, after a flood or from a paused node,
stayed in the old round, and was lost to the result as soon as the new round was ahead.

**Cause.** A new region's gates have new IDs, so no old diff applied to them.

**Fix.** The coordinator that made a round looks at the old regions for 30 s (`job/src/regions/late.rs`). A replica sends the diffs that its best has beyond the pick.
Each gate is known on both sides by its wire and its place on that, so they are placed again in the new regions, checked there, and weighed like any other.
With two of a region's replicas paused across a round's end, it carried 15 and 82 `cx` in two runs on 90,000 gates.

**What lost.** Cutting again when a pick is beaten would double the pause in every crowd, whose stragglers are left behind on purpose. Closing a region before
its cut would drop the late diffs outright.

**Still open.** A late diff is not carried if it lies across a new seam, or evicts one of the pick's. Nor is any if that coordinator dies, or if the round is a move.

**Cost.** The coordinator keeps 8 bytes a gate for 30 s, and reads each old region's best ten times. A carried diff is checked twice, and may meet a worker's on the same gates.

**Tests.** `gain_saved_after_a_rounds_pick_is_carried_on` and `known_issue_a_late_diff_across_a_new_seam_is_not_carried_on` (job).
