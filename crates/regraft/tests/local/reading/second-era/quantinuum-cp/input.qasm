OPENQASM 2.0;
include "hqslib1.inc";
qreg q[2];
cx q[0],q[1];
cx q[0],q[1];
cp(0.7) q[0],q[1];
