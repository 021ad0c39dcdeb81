# PennyLane refused statements that a result had split

**Found by** the tester of files (testers are models). The barrier was a known issue.

**How it showed.** PennyLane read a file with `c = measure q;`, `reset q;` or `bit[3] s = "101";`, and raised an error for its result.
Braket's `Circuit.from_ir` gained an idle qubit if a gate of the input had a barrier on it.

**Cause.** Reading splits a measurement or a reset into one for each qubit, and a declaration from its value, and opens gates. The parts were written.
PennyLane takes no index in either, and cannot index bits that were assigned a string. Braket ignores a barrier only inside a gate.

**Fix.** The frame of an OpenQASM 3 file with no include notes what was split, and the writer joins it. The graph is as before, so proofs hold.
Making each such statement one fence was not chosen: it changes the lowering, and so voids earlier proofs and stored jobs.

**Cost.** Such a frame is stored in format 6. A free layout moves the qubits, so its measurements stay split.

**Tests.** `crates/circuit/tests/read_alike.rs`, `test_pennylane_reads_a_whole_measurement`, `test_pennylane_reads_an_initialiser`.
