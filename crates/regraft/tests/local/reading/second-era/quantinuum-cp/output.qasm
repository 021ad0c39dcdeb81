OPENQASM 2.0;
include "hqslib1.inc";
qreg q[2];
rz(0.35) q[0];
cx q[0],q[1];
rz(-0.35) q[1];
cx q[0],q[1];
rz(0.35) q[1];
