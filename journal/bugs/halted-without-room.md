# A circuit was halted for a round that did not fit

**Found by** a tester of the rounds, as two regressions of [halting before the pick](late-gain-not-carried.md).

**How it showed.** Four circuits ended a round together, with room for one next round. All were halted, and three saved nothing for a minute or for good.
On six stores with one down, one circuit whose next round did not fit was never searched again. Both jobs ended fresh, with exit 0.

**Cause.** A halt is for ever, and the coordinator only asked for room before it. All circuits passed on the same free bytes, and the question was more lenient than placing a group.
A region that was then refused was reported to nobody, so its coordinator waited for good.

**Fix.** Before any halt the coordinator gets a *berth* for each new region (`node/src/client/berth.rs`): the ordinary placement, with its claims under a random ID, since a group's own depends on its root.
The claims are renewed while it gathers. Founding turns them into the group's in one step, which no node refuses. Without every berth it gives all back, halts nothing, and tries again after a random pause.
A refusal after the halt makes it begin anew, after 1 to 30 s. A group whose input could not be saved is closed, so that it gives way.

**Cost.** One more placement for each region, before the halt. The memory for the cut and for the new regions is claimed at once, so a nearly full node has a next round a little less often.
A berth takes its group even if the node has grown meanwhile, or long angles make the group larger. The replica is then held back if it does not fit.

**What lost.** Giving the claim back just before founding leaves the same race. Undoing a halt would void the promise that ends a job.

**What remained.** A coordinator that died after the halt [lost the room](halted-region-lost-its-room.md).

**Tests.** `a_coordinator_halts_nothing_until_each_new_region_has_its_room`, `others_cannot_take_the_room_of_a_circuit_that_is_halted` and `a_coordinator_whose_region_is_refused_begins_anew` (job);
`a_berth_takes_one_group_on_nodes_that_have_become_full_while_another_is_down` (node).
