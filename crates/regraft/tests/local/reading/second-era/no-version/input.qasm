include "stdgates.inc";
qreg q[2];
creg c[2];
h q[0];
h q[0];
cx q[0],q[1];
measure q -> c;
