# The Qiskit pass raised KeyError on graph states

**Found by** a tester of the clients.

**How it showed.** `KeyError('cnot')` after the whole search time, for any circuit whose gates all have names in Braket too:
graph states, `n_local("ry", "cz")`, `pauli_two_design`.

**Cause.** The passes wrote OpenQASM 3 with no include. The program takes such a file for Braket's, and answers in that dialect.

**Fix.** The passes include `stdgates.inc`. **Cost:** none.

**Test.** `test_qiskits_library_keeps_its_matrices`, in `python/tests/test_libraries.py`.
