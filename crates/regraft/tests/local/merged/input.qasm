OPENQASM 2.0;
include "qelib1.inc";
qreg q[2];
rzz(pi/8) q[0],q[1];
rzz(pi/8) q[0],q[1];
