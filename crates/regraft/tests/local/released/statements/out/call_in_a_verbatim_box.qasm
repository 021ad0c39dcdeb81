OPENQASM 3.0;
qubit[2] q;
def fold(qubit a, qubit b) {
// regraft_body
cz a,b;
}
#pragma braket verbatim
box {
fold(q[0], q[1]);
}
