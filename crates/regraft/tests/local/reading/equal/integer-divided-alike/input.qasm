OPENQASM 3.0;
gate g(t) a { rx(t/2) a; }
qubit q;
g(4) q;
for int i in [1:3] { g(i) q; }
