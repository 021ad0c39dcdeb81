# A diff that is saved during a cut misses the next round

**Found by** porting `the_next_round_lacks_no_diff_that_was_confirmed`.

**Cause.** An owner picks each region's best, saves the new regions, commits the round, and only then halts the old ones. A diff that a late worker saved meanwhile was confirmed and stayed stored,
but no later round had it. The same went for what a lost majority brought back after its round had ended.

| Option | Why not |
|---|---|
| Halt first, as 0.3.0 did | A cut that then fails, for lack of room or of control, [leaves the circuit unsearched](halted-region-lost-its-room.md). Workers must go on while control is away. It does nothing for replicas that return. |
| Cut again whenever a pick is beaten | A crowd always has stragglers, so every pause would double. |
| A halt that can be lifted | Final results rest on a halt being for ever, and the replica's model check with them. |
| Join the two regions at a seam that parts a diff | Stragglers' tiles cover up to a quarter of the circuit, so many seams would go in every round. |

**Fix.** The owner drains each ended region with the same call as at the end of a search, and follows it to its best (`owner/late.rs`). Then two rules apply.

- Each diff beyond the pick is placed again in the current region that has its gates. [0.3.0 did that after a move](late-gain-not-carried.md), round by round, from counts on each wire.
  An owner has the proof's number for each gate, which no cut changes, so any number of rounds is one step. It checks each placement on the new root, and fetches the steps from the old group.
- A round is cut from the cheapest line that the owner has checked. If an ended one stays the cheaper for four pauses, that is done at once, and the round names its `parent`.
  This also covers the late diffs that evict, which 0.3.0 could not carry after a move.

A group that has gone on without some holders is watched until control has heard of them all. Only its counters are read meanwhile, so its replicas can rest.

**Left.** A diff that no region can take is lost to the result once the new round has gained more than it. A successor watches only the round before the current one.

**Cost.** The ended line stays in the owner's memory until its groups are drained, or for as long as one is away. Neither that nor the gain was measured on a large circuit.

**Tests.** `late` in the scripted simulation, with `known_issue_a_late_diff_across_a_new_seam_is_left_out_once_the_next_round_gains_more`.
