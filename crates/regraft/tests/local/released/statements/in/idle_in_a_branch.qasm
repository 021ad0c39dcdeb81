OPENQASM 3.0;
input int flag;
qubit[3] q;
x q[2];
if (flag == 1) { cnot q[0], q[1]; cnot q[0], q[1]; }
