OPENQASM 3.0;
gate g(t) a { rx(t/2) a; }
qubit q;
g(3) q;
