# A mover that died left no spare

**Found by** a reading of the history. If the client or node that moved a circuit died just after the move, `status` showed the new group's best, and `fetch`
failed without one of the old replicas.

**Cause.** The spare was saved beside the move, in the mover's memory alone. Nobody took it up again.

**Fix.** The round that moves a circuit is proposed only once its spare is saved and announced, with the same pick. So a mover that dies leaves either no move,
which the next watcher makes, or a complete one. A spare that cannot be saved for 30 s is begun again in another group. A node's moves run beside its roll calls,
with no time limit, and end when the circuit closes or its group is back. If two movers have each saved a spare, `fetch` reads that of the round which won.

**Cost.** A move waits for the upload of the old group's root and chosen diffs: under a second for 50,000 gates. A client waits 15 s at a time, and follows the
other regions between. Another watcher may make a second spare meanwhile.

**Tests.** `a_move_is_fetched_though_its_client_dies_as_soon_as_it_is_saved` (regraft) and `a_move_by_a_node_first_saves_the_way_to_its_pick_in_a_spare` (job).
`what_a_circuit_gains_after_a_move_...` no longer waits for the spare.
