# `barrier;` held only the qubits named before it

**Found by** a tester of the reader.

**How it showed.** Gates on a higher hardware qubit crossed `barrier;` or `delay[..];`, and as the first statement it was dropped. Its list of qubits
brought idle ones into Braket's samples.

**Cause.** It took the count of qubits so far.

**Fix.** It asks for every qubit, and the file is read again if more come later. On hardware qubits it is written bare.

**Cost.** Such a file is read twice. An old proof whose barrier missed a qubit is refused; the others verify.

**Test.** `a_bare_barrier_holds_the_qubits_that_come_later`.
