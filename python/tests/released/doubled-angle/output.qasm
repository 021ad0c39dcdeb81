OPENQASM 2.0;
include "qelib1.inc";
qreg q[2];
rz(12000000000.0) q[0];
