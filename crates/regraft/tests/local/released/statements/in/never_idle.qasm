OPENQASM 3.0;
def f(qubit a, qubit b) { cnot a, b; cnot a, b; }
qubit[4] q;
v q[0];
v q[1];
cnot q[2], q[3];
cnot q[2], q[3];
f(q[0], q[1]);
for int i in [0:1] { cnot q[0], q[2]; cnot q[1], q[3]; }
