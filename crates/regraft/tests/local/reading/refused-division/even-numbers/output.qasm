OPENQASM 3.0;
gate g(angle_0) qubit_0 { rx(angle_0/2) qubit_0; }
qubit q;
for int i in {2,4} { g(i) q; }
