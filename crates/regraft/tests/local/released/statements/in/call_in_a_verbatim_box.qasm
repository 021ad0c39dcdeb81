OPENQASM 3.0;
def fold(qubit a, qubit b) { cz a, b; cz a, b; cz a, b; }
qubit[2] q;
#pragma braket verbatim
box {
fold(q[0], q[1]);
}
