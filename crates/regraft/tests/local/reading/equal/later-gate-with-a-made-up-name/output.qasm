OPENQASM 3.0;
include "stdgates.inc";
gate cnot qubit_0,qubit_1 { cx qubit_0,qubit_1; }
gate sx_custom qubit_0 { h qubit_0; s qubit_0; h qubit_0; gphase(pi/4); }
qubit[2] q;
bit sx_custom;
h q[0];
rz(pi/2) q[0];
if (!sx_custom) sx_custom q[1];
h q[0];
box { cnot q[0],q[1]; }
