# Partitions took the reported best back, for good

**Found by** three model testers, apart from each other. Two replicas were cut off while a circuit gained, and then the other three and the owner. The count of `jobs` rose to the input's, and the circuit ended stale, though every diff was on disk.

**Cause.** The new owner took a successor's majority that lacked the pick for proof of a loss, and retracted the best.

**Fix.** A lack is a loss only if the group waits for no holder. Otherwise the search goes on, nothing is retracted, and the circuit is [postponed](../absent-is-not-lost.md), where the costs and wrong guesses are.

**Tests.** `two_partitions_in_turn_take_no_best_back`, `the_search_goes_on_while_a_best_is_on_absent_holders`, `a_round_whose_pick_is_on_absent_holders_is_not_given_up`, `a_circuit_whose_best_is_given_up_with_its_holders_ends_stale`.
