OPENQASM 2.0;
include "qelib1.inc";
qreg q[2];
rz(1e23) q[0];
rz(3e23) q[0];
cx q[0],q[1];
cx q[0],q[1];
