OPENQASM 3.0;
include "stdgates.inc";
qubit[2] q;
bit b;
if (b) { sx q[1]; }
h q[0];
rz(pi/2) q[0];
h q[0];
