OPENQASM 3.0;
gate g(t) a { rx(t/2*2) a; }
qubit[2] q;
cnot q[0],q[1];
cnot q[0],q[1];
for int i in [1:3] { g(i) q[0]; }
