OPENQASM 3.0;
include "stdgates.inc";
qubit[4] q;
bit[2] c;
def f(qubit a, qubit b) { cx a,b; cx a,b; }
cx q[0],q[1]; t q[0]; cx q[0],q[1];
cz q[2],q[3];
c[0] = measure q[0];
if (c[0]) { cx q[3],q[2]; cx q[3],q[2]; }
f(q[1], q[2]);
cx q[1],q[2]; x q[2]; cx q[1],q[2];
