OPENQASM 3.0;
include "stdgates.inc";
qubit[4] q;
rz(18014398509481984.0) q[0];
t q[0];
cx q[0], q[1];
cx q[0], q[1];
