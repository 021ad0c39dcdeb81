# The Qiskit pass hung on a few hundred parameters

**Found by** a tester of the clients.

**How it showed.** `z_feature_map(200)`, 800 gates, had not come back after 40 s.

**Cause.** The global phase gains a term for each parameter. The pass summed them in halves to avoid quadratic time, but Qiskit's sum of two
long expressions is far slower than that. Adding the new phase to a long old one, and the cancelled parameters, had the same fault.

**Fix.** Each compiler adds in its own way: Qiskit one term at a time, onto the old phase, and sympy all at once.

**Cost.** Still quadratic inside Qiskit: `z_feature_map(10600, reps=1)` takes 2.5 s in all.

**Test.** `test_a_phase_of_hundreds_of_parameters_is_quickly_made`, in `python/tests/test_libraries.py`.
