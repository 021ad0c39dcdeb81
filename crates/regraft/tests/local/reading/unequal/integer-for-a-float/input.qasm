OPENQASM 3.0;
gate g(t) a { rx(0.5*t) a; }
qubit q;
for int i in [1:3] { g(i) q; }
