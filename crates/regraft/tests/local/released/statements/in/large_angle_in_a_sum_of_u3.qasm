OPENQASM 2.0;
include "qelib1.inc";
qreg q[2];
u3(0.5,1e17,0.3) q[0];
cx q[0],q[1];
cx q[0],q[1];
