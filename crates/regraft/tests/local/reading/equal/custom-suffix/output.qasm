OPENQASM 3.0;
include "stdgates.inc";
qubit[2] q;
rz(-pi/2) q[0];
rz(0.3) q[1];
h q[0];
