OPENQASM 3.0;
include "stdgates.inc";
qubit[2] q;
bit z;
bit c;
cx q[0],q[1];
cx q[0],q[1];
z q[0];
z = measure q[0];
if (z) { x q[1]; }
