# Gain that was saved after a round's cut had to be found again

**Found by** a reading of the history. A coordinator waits a few seconds for a region's last diffs. What came later, after a flood or from a paused node,
stayed in the old round, and was lost to the result as soon as the new round was ahead.

**Cause.** A new region's gates have new IDs, so no old diff applied to them.

**First fix.** Coordinators look at the old regions for 30 s (`job/src/regions/late.rs`). Each gate is known on both sides by its wire and its place on that, so late diffs are placed again in the new
regions. That cannot carry a diff across a new seam, or one that evicts one of the pick's: no group has all the gates of the first, and the cut has dropped those of the second.

**Fix.** A coordinator [halts](diff-saved-after-closing.md) a region, and reads its pick once every confirmed diff is weighed and reviewed (`job/src/regions/gather.rs`). A late diff is refused, never confirmed.
A halt is for ever, which takes three precautions:

- Workers go on in the old regions if no round comes. So nothing is halted until the catalogue has answered, the nodes have [promised the room](halted-without-room.md), and the coordinator has claimed its own memory.
- A region whose majority is away is not halted. One that is halted, and not weighed in time, is carried, and then moved to a new group (`Site::revive`).
- A harvest that is late is now lost, so a large region's last diffs are waited for 5 s longer for each million gates.

Carrying remains for moves, whose old group cannot be halted. A move now keeps its seams, so no late diff lies across one. The old group is looked at for as long as it is away: a tester of the core showed
that 30 s of looks ran out during a partition of a minute, after which workers went back from 57,236 gates to 130,404.
It is asked every second or two, since workers redo the gain meanwhile: with looks 8 s apart, carrying began 9 s after the heal.
Every coordinator carries, 8 s after each live one before it, so one that is alive and silent holds up nothing. The maker's own shortcut is gone.

**What lost.** Cutting again when a pick is beaten would double the pause in every crowd. Cutting two neighbours anew makes late diffs of its own. Undoing an evicted diff needs its steps backwards.

**A group that is back only after later rounds.** Saving its diffs in the round between does not work, since that is halted. But they need not be saved there. They are placed in that round's regions in memory,
a replica of each says where their gates are in its pick, and so on to the current round. The group is looked at until the search ends, which costs a read every second or so for each dead group and coordinator.

**Still open.** After a move, a late diff is not carried if it evicts one of a pick's, or lies across a later round's seam. It stays saved, and counts towards its own round's best.
The mover would need the majority that it lacks. Undoing the evicted diff takes its steps backwards, and a library need not have the reverse of a rule. Cutting anew from the old group's best would drop the new group's gain instead. And carrying takes time: 3 to 7 s after a heal for 90,000 `cx`, in which a worker that has come to the new group found up to half of them again.
On a busy machine the tester's script, which looks 8 s after the heal, passed in two runs of four. Three ended fresh at the old group's cost, and one stale, 4% above it.

**Cost.** The halt and the weighing add 10 to 150 ms to a round's pause on 50,000 to 400,000 gates, 0.3 s on 1.5 million, and a review if one is owed.
Six pairs of jobs, side by side on a busy machine (100,000 gates, 8 regions, 30 s), ended at 29,504 `cx` on average with it and 29,538 without. Six earlier single pairs of other sizes ended from level to 4% higher with it, where runs of one build differ by 8%.
All were fresh, and so were three with one or two nodes paused across the round's end. Stragglers' last harvests must be found again: 0.01 to 0.08% of the gain on
[42 machines](../regions.md). If the catalogue goes between the halt and the new round, the circuit is not searched until that is saved.

**Tests.** `the_next_round_lacks_no_diff_that_was_confirmed`, `gain_saved_after_a_moves_pick_is_carried_on`, `late_gain_is_carried_on_though_an_earlier_coordinator_is_alive_and_does_nothing`,
`late_gain_is_carried_on_after_a_long_absence`, `a_region_that_is_not_weighed_in_time_is_carried_and_then_moved`, `known_issue_a_late_diff_that_evicts_is_not_carried_on_after_a_move`
and `a_moved_group_that_is_back_only_after_later_rounds_is_carried_on` (job).

**Since 0.4.0** there are no spares and no catalogue. A group keeps its ID when it moves, and merges what returns. Gain that comes after a cut [is carried by the owner](late-diffs-miss-the-next-round.md).
