# A target whose pairs were all dead was used all the same

**Found by** the tester of the clients, a model.

**Cause.** Only the list of pairs that the program gets left out dead ones. An empty list became `coupling="input"`, and the last check asked the target only whether it has the gate.

**Fix.** The last check knows dead pairs. A circuit whose two-qubit gates all cancel still comes back.

**Cost.** None.

**Test.** `test_a_dead_pair_is_not_used_though_it_is_the_last`
