OPENQASM 3.0;
include "stdgates.inc";
qubit[4] q;
cx q[0],q[1];
cx q[1],q[2];
cx q[3],q[2];
def f(qubit a, qubit b) {
// regraft_body
cx a,b;
h a;
h b;
cx a,b;
h a;
h b;
cx a,b;
rz(pi/4) a;
}
f(q[0], q[1]);
f(q[2], q[1]);
