# A loop spent the slack in depth once for each turn

**Found by** the tester of programs, a model.

**How it showed.** With `--max-depth 1.1`, the two-qubit depth of a run went from 1,600 to 2,100.

**Cause.** The bound counted a body once. The slack that a deep preparation gave was spent in a loop of 100 turns.

**Fix.** A result is also held to the factor by the depth of one run, with its loops unrolled, by its owner and by the client. That check alone would give such a circuit back unchanged.
So the search gets only the slack that the body which runs most often could spend.

Weighing each gate by its turns inside the search would lose less. But a tile does not know which body a new gate is in, and every stored bound would change. Not built.

**Cost.** Gates outside a long loop get little slack. The search may still trade depth outside a loop for depth in it, and that result is then not written.
A loop whose turns are not known counts once. Past four million steps further turns are extrapolated.

**A second model tester** passed the bound with subroutines. One that is called once got no bound on its run, and calls side by side were summed, which gave the input too much slack. A call now counts as its gates, on the qubits that it names. Calls whose qubits are not known are still summed. `a_call_is_as_deep_as_its_gates_are_on_its_qubits` tests that.

**Test.** `a_loop_spends_the_slack_in_depth_once_for_each_turn`.
