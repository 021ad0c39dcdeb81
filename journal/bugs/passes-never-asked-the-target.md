# Results of the passes could not run on their device

- **Found by** the testers of the passes, of files and of leads, all models.
- **How it showed.** Gates went against a pair or onto a dead one, `measure` moved to qubits that lack it, and `DiagonalGate`, subcircuits and `global_phase` stayed. A kept gate stayed on a qubit in no pair. The plugin left the pairs of a routed circuit.
- **Cause.** The pass read names and pairs from the `Target` once, and never asked it about the result. Kept operations went to the program as bare delays, which show neither a gate nor a direction.
- **Fix.** One last step asks about every instruction at its place, and rewrites the gates that are not there. If that fails, or the router refuses, the pass tries the next of: the pairs that have every operation, all live pairs, those in both directions, the layout as it was. Kept operations show their gates.
- **Cost.** A further try takes the time of the pass again. A circuit that looks routed stays on its pairs on a target with no map, unless `coupling="all"`. A phase of over 400 parameters may be too long for QPY, with a target.
- **Test.** `python/tests/test_qiskit_fit.py`, `test_qiskit_crossed.py` and `test_pytket_fit.py`. The seeded test found the need for the try in both directions.
