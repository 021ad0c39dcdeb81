# `zero` followed a layout that was not applied

**Found by** a model tester. Between `SetLayout` and `ApplyLayout`, `zero="anc"` took a data qubit for 0, and gates were dropped.

**Cause.** The pass took any layout in the property set to be applied. Qiskit does not note whether it is.

**Fix.** A layout is pending while the circuit's qubits are still its virtual ones. The two can look alike only if one register `q` is all that was placed, and then its name means every qubit either way. A free layout had the same mistake, since it was composed with the pending one. That is now refused.

**Tests.** `python/tests/test_pending_layouts.py` runs the pass at each place among the layout passes. Both tests fail without the fix.
