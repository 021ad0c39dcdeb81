# Gain that was saved after a round's cut had to be found again

**Found by** a reading of the history. A coordinator waits a few seconds for a region's last diffs. What came later, after a flood or from a paused node,
stayed in the old round, and was lost to the result as soon as the new round was ahead.

**Cause.** A new region's gates have new IDs, so no old diff applied to them.

**Fix.** The coordinator that made a round looks at the old regions for 30 s (`job/src/regions/late.rs`). A replica sends the diffs that its best has beyond the pick.
Each gate is known on both sides by its wire and its place on that, so they are placed again in the new regions, checked there, and weighed like any other.
With two of a region's replicas paused across a round's end, it carried 15 and 82 `cx` in two runs on 90,000 gates.

**What lost.** Cutting again when a pick is beaten would double the pause in every crowd, whose stragglers are left behind on purpose. Closing a region before
its cut would drop the late diffs outright.

At first only the round's maker did this, from memory, so nothing was carried if it died, or if the round was a move. Now the first coordinator that is alive does it too. If a region has late gain,
it reads the picks' counts of gates and the new roots from the groups.

**Still open.** A late diff is not carried if it lies across a new seam, or evicts one of the pick's. No group has all the gates of the first, and the cut has dropped the gates that the second consumes.
Three ways were worked through, and none was built:

- [Halting](bug-diff-saved-after-closing.md) a region before its pick leaves no late diff, but throws away the stragglers' gain that is carried today. A region that then has to be carried as it is could save nothing.
- Cutting the two neighbours anew pauses their workers, makes late diffs of its own, and helps only if nobody has touched those gates meanwhile.
- Undoing the evicted diff needs its steps backwards, and the placeholders that the cut drops.

The diff stays saved, and counts towards its own round's best. In four jobs with a worker's node paused across a round's end, one such gain was left behind: 6 `cx` of 20,000.

**Cost.** The coordinator keeps 8 bytes a gate for 30 s, and reads each old region's best ten times. A carried diff is checked twice, and may meet a worker's on the same gates.

**Tests.** `gain_saved_after_a_rounds_pick_is_carried_on`, `late_gain_is_carried_on_though_the_rounds_maker_has_died` and `known_issue_a_late_diff_across_a_new_seam_is_not_carried_on` (job).
