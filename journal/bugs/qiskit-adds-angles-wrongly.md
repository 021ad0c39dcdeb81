# Merged angles were wrong, or could not be bound

- **Found by** the testers of the passes and of files, both models.
- **How it showed.** `rz(x); rz(2/x)` became `rz(3*x)` on Qiskit 2.3.0 to 2.5.0, with a valid proof. On 2.6.3, binding a longer sum recursed until memory ran out.
- **Cause.** The pass let Qiskit add the terms of each angle, and of the global phase. Qiskit simplifies as it adds.
- **Fix.** Only linear terms are added. Each other term keeps its own rotation, and enters the phase as `2*atan(tan(e/2))`, which the simplifier does not open. Linear forms and products are checked at one point. Checking sums alone would not do, since a sum that never binds cannot be told from a sound one beforehand. Nor would asking for a newer Qiskit.
- **Cost.** One more rotation for each such term than the report counts.
- **Test.** `python/tests/test_qiskit_angles.py`, on the oldest Qiskit too.
