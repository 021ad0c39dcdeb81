# With a target, a condition inside an instruction read another bit

**Found by** the tester of the clients, a model. An instruction whose definition measures and branches gave other counts.

**Cause.** Opening it moved each inner instruction's operands to the outer wires. A condition names its bits apart from its operands, and stayed on the inner ones.

**Fix.** Qiskit's `compose` does the moving, of conditions on registers too.

**Cost.** None was measured.

**Test.** `test_an_opened_condition_reads_the_bits_that_it_was_given`
