OPENQASM 2.0;
include "qelib1.inc";
gate swap a,b { cx a,b; h a; h b; cx a,b; h a; h b; cx a,b; }
qreg q[2];
creg m[1];
swap q[0],q[1];
cx q[0],q[1];
if(m==0) swap q[0],q[1];
