OPENQASM 2.0;
include "qelib1.inc";
qreg q[2];
rz(1.2345678901234567e18) q[0];
rz(-1.2345678901234565e18) q[0];
cx q[0],q[1];
cx q[0],q[1];
