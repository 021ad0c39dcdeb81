OPENQASM 3.0;
qubit[3] q;
v q[2];
def f(qubit a, qubit b) {
// regraft_body
}
f(q[0], q[1]);
