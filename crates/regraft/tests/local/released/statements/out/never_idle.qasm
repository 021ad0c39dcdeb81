OPENQASM 3.0;
qubit[4] q;
v q[0];
v q[1];
def f(qubit a, qubit b) {
// regraft_body
}
f(q[0], q[1]);
for int i in [0:1] {
// regraft_body 0-3
cnot q[1],q[3];
cnot q[0],q[2];
}
