# The report forgot a move if the old group ended best

**Found by** `a_client_that_was_paused_follows_a_circuit_that_nodes_have_moved`, which once in 18 runs got `rounds` other than 1.

**Cause.** `rounds` was the number of the round that held the result. When a paused group is back, its workers deliver, and it beats the new group until that gain has been carried. An interruption
in that moment rightly takes the old group's result, and reported that the circuit had never moved. The failed run left no log, so that this was its cause is an inference.

**Fix.** `rounds` is the latest round that the client has followed.

**Cost.** None. `fetch` follows only the way to the best, so its `rounds` is still that round's.

**Test.** `a_move_is_reported_though_the_groups_that_it_has_left_are_best` (job).
