# A move by a node saved no spare

**Found by** a reading of the history. After a job's client had died and a node had moved a circuit, `fetch` still needed a replica of the old group.

**Cause.** The proof leads through the old group, and only the client copied that into a spare.

**Fix.** The node copies the root, and the pages that lead to its pick, from the replicas that answer (`regions/spare.rs`). The spare's replicas check them.

**Cost.** One more group for each move. It is now [saved before the move](mover-died-before-its-spare.md).

**Test.** `a_move_by_a_node_first_saves_the_way_to_its_pick_in_a_spare` (job), which fails without the fix.
