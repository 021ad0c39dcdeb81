OPENQASM 3.0;
include "stdgates.inc";
qubit[2] q;
h q[1];
box { h q[0]; }
cx q[0],q[1];
