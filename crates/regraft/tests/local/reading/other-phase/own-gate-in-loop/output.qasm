OPENQASM 3.0;
include "stdgates.inc";
gate ecr qubit_0,qubit_1 { gphase(-pi/4); s qubit_0; sx qubit_1; cx qubit_0,qubit_1; x qubit_0; }
qubit[2] q;
for int i in [0:2] { ecr q[0],q[1]; z q[0]; }
