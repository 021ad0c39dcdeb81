# A parameter called λ, or one that cancels, made the Qiskit pass raise

**Found by** the tester of the clients, a model, in the fix that fits each gate to a target.

**Cause.** The pass translates each standard gate once, with Qiskit's own parameters, and then assigned the circuit's angles to those. Qiskit refuses a value that has another parameter of the same name, and fails on `a - a`.

**Fix.** The template's angles are linear, so the pass computes them itself. The result is checked by its matrix, as before.

**Cost.** None was measured.

**Tests.** `test_a_parameter_may_have_the_name_of_one_of_qiskits_own`, `test_a_parameter_may_cancel`
