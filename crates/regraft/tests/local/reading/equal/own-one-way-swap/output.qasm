OPENQASM 2.0;
include "qelib1.inc";
gate swap qubit_0,qubit_1 { cx qubit_0,qubit_1; cx qubit_1,qubit_0; cx qubit_0,qubit_1; }
qreg q[2];
creg m[1];
cx q[0],q[1];
cx q[1],q[0];
if(m==0) swap q[0],q[1];
