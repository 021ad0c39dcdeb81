# Qiskit results that their target could not run

**Cause.** A target reached the program only as a library and a list of pairs. That says nothing of
a qubit with no two-qubit gate, so one could stay on a dead or missing qubit. Control flow passes
through whole, so its gates were never translated. And the plugin handed on every target, even the
empty one that the transpiler makes when it has no basis.

**Fix.** The pass refuses a circuit that cannot fit before it searches. Afterwards, a qubit left on
a dead one changes places with an idle one, and the layout says so. Blocks are translated before
the search, and their gates turned after it, when their pairs are known. The plugin uses the bare
map if there is no basis, and has Qiskit translate back if the basis has no library.

**What failed.** Qiskit's `GateDirection` on a whole block leaves gates outside the basis, and
panics if the block reads a variable. It now turns one gate, once.

**Cost.** A call of `transpile` for each foreign gate in a block, and two walks over the circuit if
the target has a dead qubit; neither was timed. The proof covers neither the blocks' translation
nor the change of places.

**Test.** `python/tests/test_targets.py`.
