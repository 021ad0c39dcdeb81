# Placing doubled a target's own gates

- **Found by** a model that held the passes to the command line's promises.
- **How it showed.** Two `rzz` that needed placing and no swap came back as four `cz`, on a target with both.
- **Cause.** The pass compared its result with the input only if that was on the target's pairs already.
- **Fix.** It also compares with the input on the qubits where the result starts. A circuit that needs a swap there is still lowered.
- **Cost.** One more copy of the circuit.
- **Test.** `test_native_gates_that_need_only_placing_do_not_double`
