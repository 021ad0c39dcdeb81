# The pytket pass did not cancel a rotation against its inverse

**Found by** a tester of the clients.

**How it showed.** A circuit followed by its `dagger()` kept 63 of 200 two-qubit gates. The result was right.

**Cause.** pytket holds −a as the rounded 4 − a. The program's angles are exact, so the sum was 1e-16 and not zero.

**Fix.** The pass rounds `a` as pytket rounds 4 − a, and sends both with a sign. Decimals and short binary fractions stay exact.

**Cost.** An angle may move by under 5e-16 half turns.

**Test.** `test_a_pytket_circuit_cancels_against_its_inverse`, in `python/tests/test_libraries.py`.
