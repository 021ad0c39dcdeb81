# A free layout missed a pending one on the register `q`

**Found by** a model tester. Between `SetLayout` and `ApplyLayout`, a free layout gave another operator for a plain `QuantumCircuit(3)`.

**Cause.** With one register `q`, the virtual qubits equal the physical ones, and the pass took the layout to be applied. That is harmless for `zero`, but a free layout was then applied twice.

**Fix.** In that case a free layout needs one of Qiskit's traces: a final layout, or the indices that `ApplyLayout` notes anew after the layout. Qiskit does not promise the latter. If it goes, the pass refuses, and a test fails.

**Tests.** In `python/tests/test_pending_layouts.py`, the two of free layouts.
