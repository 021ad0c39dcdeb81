OPENQASM 3.0;
def f(qubit a, qubit b) { cnot a, b; cnot a, b; }
qubit[3] q;
v q[2];
f(q[0], q[1]);
