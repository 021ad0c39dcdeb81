OPENQASM 3.0;
include "stdgates.inc";
qubit[2] q;
h q[0]; h q[0]; cx q[0],q[1]; cx q[0],q[1];
pow(0.5) @ gphase(1.0);
