OPENQASM 3.0;
gate g a, b { x a; v b; }
qubit qubit_0;
qubit qubit_1;
for int k in [0:0] { g qubit_1, qubit_0; }
