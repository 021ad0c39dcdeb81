OPENQASM 3.0;
qubit[2] q;
def turn(qubit a) { v a; }
def f(qubit a, qubit b) {
// regraft_body
turn(b);
}
f(q[0], q[1]);
turn(q[0]);
