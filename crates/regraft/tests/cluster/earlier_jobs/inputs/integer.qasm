OPENQASM 3.0;
gate g(t) a { rz(t/2) a; }
qubit[2] q;
g(3) q[0];
cnot q[0],q[1];
