# A Braket result gained a qubit

**Found by** a tester of the clients.

**How it showed.** Braket leaves out a qubit with no gate. With `gate oracle a,b,c { cnot a,c; }` its simulator gave `11` for the input and `101` for the result.

**Cause.** Every operand of a call counted as having had a gate, and got an `i`.

**Fix.** An operand on which the file's own gate runs nothing does not count.

**What failed.** Doing so for every call. Braket runs a `gphase` on idle qubits too, and a result that names the highest hardware qubit to keep its width then read back otherwise. Such calls, and kept ones, count all their operands as before.

**Still open.** A bare `barrier;` is written with every declared qubit, so `Circuit.from_ir` gains the idle ones. A statement is worded before its file's dialect is known, so keeping it bare would change all OpenQASM 3 results; that was not tried.
An own gate on hardware qubits, or with a barrier, another fence or a controlled `gphase`, still gives its idle operands an `i`.

**Tests.** `a_qubit_that_an_own_gate_leaves_idle_gets_no_gate_for_braket`, `known_issue_a_bare_barrier_names_idle_qubits_in_a_braket_result`.
