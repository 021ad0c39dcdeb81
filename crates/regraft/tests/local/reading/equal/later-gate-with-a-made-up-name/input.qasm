OPENQASM 3.0;
qubit[2] q;
bit sx_custom;
gate sx a { rx(pi/2) a; }
gate sx_custom a { h a; s a; h a; gphase(pi/4); }
sx q[0];
if (!sx_custom) sx_custom q[1];
box { cnot q[0],q[1]; }
