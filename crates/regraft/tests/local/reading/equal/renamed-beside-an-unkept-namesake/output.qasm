OPENQASM 3.0;
include "stdgates.inc";
gate x_custom qubit_0 { y qubit_0; }
qubit[2] q;
bit c;
box { inv @ x_custom q[0]; }
cx q[0],q[1];
