# A cut circuit moved with no spare of its own group

**Found by** a tester of the core. All eight nodes stopped, and five came back. The regions moved and the client exited with 0, but `fetch` wrote nothing.

**Cause.** Spares of the groups that a circuit had left were copied from their replicas. Two restarted replicas of five say nothing, and the group was skipped without a word.

**Fix.** The client keeps the frame of the circuit's own group, and its checked copies of the regions that it has left (`job/src/client/keepsakes.rs`). It saves a spare from those if no replica shows the way.

**Cost.** The client's memory for left regions, of up to 500,000 gates in all. Beyond that, or without a client, nobody has the records. The circuit moves all the same, since its best needed that group
before the move too, and the mover names the nodes that `fetch` will need.

**Not done.** Restarted replicas could serve records by their hashes, but a node must catch up before it answers. Spares of every left group, saved ahead of need, would double what a cut circuit stores,
and be lost like any group. So this stayed open without a client, until nodes made [spares](../spares.md) of their own.

**Without a client.** A replica that cannot catch up now fills such a spare too. It cannot tell which of its records were saved, so it copies all, as it would to a peer; the spare checks them, and is only ever read as stale.
Letting it answer reads by hash would have been less code, but a replica answers no client before it has caught up. The spare comes 20 s or more after the restart, and `fetch` fails until then.
The first try missed that a read of a `store create` group never looked for spares while any of its nodes ran, even silent or wiped.
Tests: `without_a_client_a_silent_earlier_group_gets_a_spare` and `replicas_that_can_never_catch_up_still_hand_on_what_they_hold` (regraft).

A spare of the circuit's own group alone, saved ahead of need beside the catalogue, would be small. But a region on the same five nodes is as silent, cannot move, and holds
part of the input, so `fetch` would still fail.

**Tests.** `a_cut_circuit_that_moves_gets_a_spare_of_its_own_group_though_that_is_silent` (cluster), `the_client_can_save_a_spare_of_each_group_that_it_has_left` (job).

**Since 0.4.0** there are no spares and no catalogue. Replicas that cannot catch up go on as a successor. Test: `replicas_that_can_never_catch_up_still_hand_on_what_they_hold`.
