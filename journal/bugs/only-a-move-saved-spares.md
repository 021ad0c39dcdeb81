# A client exited with the last copy of a group

**Found by** the tester of the design review's leads, a model.

**How it showed.** The five nodes of a cut circuit's own group died 2 s into a job of 40 s, on 30 nodes. Its regions and the catalogue kept their majorities. `optimize` wrote a stale result
and advised `fetch`, which wrote nothing. The client had held that group in memory all the time.

**Cause.** Only a move saved spares, and only a group that is being searched moves. The same mistake lost any group that died in the last 18 s of a search, or just before Ctrl-C: a move
takes 12 s to decide and is not begun in the last 6 s. And a read of the best never asked a spare, since a move's round names the selection.

**Fix.** `client/src/round_follower/roll_call.rs` calls the groups that a circuit has left, and saves a spare of each that misses four calls. In the last 3 s of the search and after it, it saves one at
once for any group whose links are down. A read takes the best of a group's spares if the group gives no fresh answer, and stays stale.

**Not chosen.** A roll call of every group at the end: 50,000 more calls for a batch of 10,000 circuits, in its busiest moment, where a timeout would start needless copies. The links' state costs
nothing, and a busy node still answers pings.

**Cost.** Five small calls for each left group every 3 s, and less often with hundreds. A partition that covers a job's end makes one copy of each group that it cuts off.

**Left.** The copy has only the time until the results must be written, since `--time` holds. The client keeps left regions of up to 500,000 gates in all, and copies larger ones only from a replica that answers.

**Tests.** `spares::a_cut_circuits_own_group_gets_a_spare_though_no_region_moves` and `spares::a_client_saves_a_group_that_dies_too_late_for_a_move` (regraft).

**Since 0.4.0** there are no spares and no catalogue. Every group is repaired, and an owner [saves copies](a-lost-group-left-its-owner-the-only-holder.md) if one is lost whole.
