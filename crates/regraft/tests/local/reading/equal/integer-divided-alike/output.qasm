OPENQASM 3.0;
gate g(angle_0) qubit_0 { rx(angle_0/2) qubit_0; }
qubit q;
h q;
rz(2.0) q;
h q;
for int i in [1:3] { g(i) q; }
