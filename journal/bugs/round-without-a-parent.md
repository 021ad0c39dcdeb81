# A round whose parent a restore had undone was the best, and could not be fetched

**Found by** a tester of the operator's tools. All nodes were restored to round 1 under a client that ran on. `store best` then gave round 3's cost as fresh, and `fetch` and `store export` wrote nothing.

**Cause.** The client remembered round 2, found its groups out of reach, and moved them into a round 3. A round with an unknown parent had no step that was known to be broken, so it counted as provable.

**Fix.** A round counts only if its whole way is in the catalogue (`Rounds::provable`). Coordinators then replace it like any other that has no proof, once a majority of the catalogue has been read without its parent.

**Cost.** What the client has gained in the lost rounds is in its own result alone.

**Test.** `a_round_whose_parent_a_restore_has_undone_does_not_count_and_is_replaced` (job).
