# Both passes raised ValueError on pi times a parameter

**Found by** a tester of the clients.

**How it showed.** `Invalid literal for Fraction: '((pi)'` for `math.pi * theta`. So did pytket's `Rz(math.pi)`, whose angle is in half turns.

**Cause.** The factor went out as `3.141592653589793`, which the program reads as π. Its product with a symbol, or with π, came back as
a formula, and the passes read only sums.

**Fix.** A factor goes out as a fraction of two whole numbers, so every angle stays linear and such terms merge. An angle that is
not finite is refused by name, and a program that cannot start is a `RegraftError`. **Cost:** none.

**Tests.** `test_multiples_of_a_qiskit_parameter_merge` and `test_pytket_angles_may_be_multiples_of_pi`, in `python/tests/test_libraries.py`.
