OPENQASM 3.0;
include "stdgates.inc";
gate cz_custom qubit_0,qubit_1 { cz qubit_0,qubit_1; gphase(1.0); }
qubit[2] q;
bit c;
box { inv @ cz_custom q[0],q[1]; }
h q[1];
cx q[0],q[1];
h q[1];
box { inv @ cz_custom q[0],q[1]; }
cx q[0],q[1];
