OPENQASM 3.0;
gate sx a { v a; }
qubit[2] q;
bit b;
h q[0]; h q[0]; cnot q[0],q[1]; cnot q[0],q[1];
sx q[0];
if (b) { sx q[1]; }
