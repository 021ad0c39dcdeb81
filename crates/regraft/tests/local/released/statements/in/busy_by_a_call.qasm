OPENQASM 3.0;
def turn(qubit a) { v a; }
def f(qubit a, qubit b) { cnot a, b; cnot a, b; turn(b); }
qubit[2] q;
f(q[0], q[1]);
turn(q[0]);
