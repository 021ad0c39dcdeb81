# With a target, a condition inside an instruction read another bit

**Found by** the tester of the clients, a model. An instruction whose definition measures and branches gave other counts.

**Cause.** Opening it moved each inner instruction's operands to the outer wires. A condition names its bits apart from its operands, and stayed on the inner ones.

**Fix.** Qiskit's `compose` does the moving, of conditions on registers too.

**Cost.** None was measured.

**Test.** `test_an_opened_condition_reads_the_bits_that_it_was_given`

**The first fix was wrong too,** as a second tester showed. Qiskit's `compose` adds a register for one that a condition reads, so counts came as `11 00` for `1100`, and it leaves nested blocks on their old bits.
The test had read that added register, and so agreed. `_qiskit_splice.py` now moves blocks and expressions itself, and reads a register bit by bit. The test runs the result on Aer.
