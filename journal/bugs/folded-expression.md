# The Qiskit pass raised `OverflowError` on a partly bound circuit

**Found by** a tester of the clients.

**How it showed.** `ry(x*w - 0.5)` with `x` bound to 0.

**Cause.** The pass caches gates by their angles. Qiskit cannot hash an expression that has folded to a negative number and still names a parameter.

**Fix.** Such an angle becomes a float before the cache sees it, and its parameters are noted first. Thirty other folded, partly bound or non-linear expressions
in Qiskit, and fifteen in pytket, showed nothing more.

**Cost.** One more call for each angle.

**Test.** `test_an_angle_that_has_folded_to_a_constant_keeps_its_parameter`, seen to fail.
