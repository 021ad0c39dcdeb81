# A Braket result gained a qubit

**Found by** a tester of the clients.

**How it showed.** Braket leaves out a qubit with no gate. With `gate oracle a,b,c { cnot a,c; }` its simulator gave `11` for the input and `101` for the result.

**Cause.** Every operand of a call counted as having had a gate, and got an `i`.

**Fix.** An operand on which the file's own gate runs nothing does not count.

**What failed.** Doing so for every call. Braket runs a `gphase` on idle qubits too, and a result that names the highest hardware qubit to keep its width then read back otherwise. Such calls, and kept ones, count all their operands as before.

**Later.** A bare `barrier;` and [one inside a gate](split-statements-were-refused.md) added idle qubits too, and no longer do.

**Tests.** `a_qubit_that_an_own_gate_leaves_idle_gets_no_gate_for_braket`, `a_barrier_that_only_a_gate_has_stays_in_a_gate_for_braket`.
