OPENQASM 3.0;
// regraft_keep_gates ccz
qubit[3] q;
h q[2];
ctrl @ ctrl @ z q[0],q[1],q[2];
h q[2];
def add(qubit a, qubit b, qubit c) {
// regraft_body
cnot a,c;
}
add(q[0],q[1],q[2]);
