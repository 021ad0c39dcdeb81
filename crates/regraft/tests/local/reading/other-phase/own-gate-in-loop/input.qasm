OPENQASM 3.0;
include "stdgates.inc";
gate ecr a,b { s a; sx b; cx a,b; x a; }
gate z a { rz(pi) a; }
qubit[2] q;
h q[0]; h q[0]; cx q[0],q[1]; cx q[0],q[1];
for int i in [0:2] { ecr q[0],q[1]; z q[0]; }
