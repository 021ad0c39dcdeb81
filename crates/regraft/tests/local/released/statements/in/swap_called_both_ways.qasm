OPENQASM 3.0;
include "stdgates.inc";
qubit[4] q;
def f(qubit a, qubit b) { swap a, b; t a; cz a, b; cz a, b; }
cx q[0], q[1];
cx q[1], q[2];
cx q[3], q[2];
f(q[0], q[1]);
f(q[2], q[1]);
