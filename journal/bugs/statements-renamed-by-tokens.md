# A free layout renamed qubits by bare tokens

**Found by** a tester of layouts and the checker.

**How it showed.** Three results had exit 0, and `verify` accepted them. With `/*` in one annotation and `*/` in a later one, the gates between
stayed on their old qubits, and the result gave other bits. With a register `s`, `delay[1s] s[0];` became `delay[1s[1],s[2],s[0]] s[1];`.
`if(c==1) measure a -> d;` on registers of one wire became `measure q[1] -> d;`, which Qiskit refuses. Besides, `c = measure q;` into an `output` was refused.

**Cause.** A statement's text was lexed anew, annotations included, and every name of a register was taken for an operand. The checker made its
placed circuit with the same code, so it agreed with each mistake.

**Fix.** `relocate/operands.rs` parses a statement with its scopes, and only operands are renamed. Several qubits become a set, `q[{3,1}]`. A device's register
gets a name that no block hides. Then `audit.rs` confirms the file as it is read back. It peels operands off the end of each operation, wants all other text
unchanged, and wants the reader's own fence on just those qubits. So three readings of a statement must agree.

**Not chosen.** Comparing only the wires of fences misses a garbled duration and exchanged operands. It also refuses right results, since the reader fences a whole
register for a unit or a variable of its name, and that cannot change: every proof names its lowered input. Having the reader note each operand's span
would need a new stored frame, and a second way for the frames that are stored already.

**Cost.** One more pass over the distinct statements in each of a layout's two stages. An earlier result that was garbled no longer verifies.

**Tests.** `regraft/tests/local/layouts/statements.rs`, `circuit/tests/audit.rs`, and `test_moved_statements.py`, in which Qiskit reads and simulates both files.
