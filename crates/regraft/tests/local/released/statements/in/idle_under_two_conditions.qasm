OPENQASM 3.0;
input int flag;
qubit[3] q;
x q[2];
cnot q[0], q[1];
cnot q[0], q[1];
x q[1];
if (flag > 0) { if (flag == 1) { cnot q[2], q[0]; cnot q[2], q[1]; } else { cnot q[2], q[0]; cnot q[2], q[1]; } }
