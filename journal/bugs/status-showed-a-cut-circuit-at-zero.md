# `status` showed a cut circuit at no gates

**Found by** the tester of the core, a model.

**How it showed.** `best_cost` was 0 while a cut circuit was sent, and then 125,012.

**Cause.** A cut circuit's own group holds no gates. Until a round was listed, `status` took that group for the circuit.

**Fix.** An empty group gives a circuit's costs only if it was opened for search, or made by `store create`.

**Cost.** None.

**Test.** `a_cut_circuit_has_no_cost_until_its_regions_are_sent`.
