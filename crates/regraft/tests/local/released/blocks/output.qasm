OPENQASM 3.0;
include "stdgates.inc";
qubit[4] q;
bit[2] c;
rz(pi/4) q[0];
cz q[2],q[3];
def f(qubit a, qubit b) { cx a,b; cx a,b; }
c[0] = measure q[0];
if (c[0]) { cx q[3],q[2]; cx q[3],q[2]; }
f(q[1], q[2]);
x q[2];
