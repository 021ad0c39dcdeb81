OPENQASM 2.0; include "qelib1.inc"; qreg q[4]; cx q[0],q[2]; cx q[0],q[3]; cx q[2],q[3]; h q[0]; barrier q[0]; rz(1e10) q[0]; barrier q[0]; cx q[0],q[1]; cx q[0],q[1];
