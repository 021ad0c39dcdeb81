# Cirq's pass ignored pairs that all missed the circuit

**Found by** two model testers. If no pair of `pairs=` lay among a circuit's qubits, gates off the device came back with no error.

**Cause.** The program takes no empty map, so the pass fell back on the circuit's own pairs.

**Fix.** It does so only for a circuit that joins no qubits. Any other is refused, with the names of the qubits.

**Test.** `test_pairs_that_all_miss_the_circuit_allow_no_gate`, which fails without the fix.
