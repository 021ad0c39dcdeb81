OPENQASM 3.0;
include "stdgates.inc";
qubit[3] q;
def mark(qubit a) -> int { x a; return 0; }
barrier q[mark(q[1])];
cx q[1], q[2];
