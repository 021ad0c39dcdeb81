# No node moved a lost circuit while the catalogue's reads were stale

**Found by** a tester of the fix for [rounds](no-rounds-with-four.md).

**How it showed.** After a restart that one node of the catalogue missed, a circuit with no client lost three replicas and was never moved.

**Cause.** That fix changed the read before a round, but not the one before a move.

**Fix.** A move accepts a stale majority too. It goes through the same guard against a circuit that has ended. **Cost:** none.

**Test.** `nodes_move_a_lost_circuit_after_a_restart_that_one_node_of_the_catalogue_misses`.
