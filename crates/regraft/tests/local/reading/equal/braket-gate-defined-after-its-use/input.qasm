OPENQASM 3.0;
qubit[2] q;
box { h q[0]; }
gate h a { ry(pi/2) a; rx(pi) a; }
h q[1];
cnot q[0],q[1];
