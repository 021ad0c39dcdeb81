OPENQASM 3.0;
gate g(t) a { rx(0.5*t) a; }
qubit q;
for int i in {2,4} { g(i) q; }
