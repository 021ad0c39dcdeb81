# A wrapped measurement freed the syndrome extraction before it

**Found by** a model tester. A Steane round in a `box`, read out by a sub-circuit, went from 48 gates to 42, of which 8 joined data qubits.

**Cause.** Two pieces of code decided what measures and resets. The one for blocks went by names, and the other opened definitions.

**Fix.** Both use `effects` in `python/regraft/_qiskit_lines.py`. A block's ancilla that is read inside a larger operation may be read in any basis, and any instruction after a measurement counts as using the qubit again.

**Test.** `test_a_round_in_a_block_stays_however_it_is_read_out`, with a sub-circuit, another basis, `initialize` and a device's own instruction. All fail without the fix.
