OPENQASM 2.0;
include "qelib1.inc";
qreg q[2];
rz(6e9) q[0];
rz(6e9) q[0];
cx q[0],q[1];
cx q[0],q[1];
