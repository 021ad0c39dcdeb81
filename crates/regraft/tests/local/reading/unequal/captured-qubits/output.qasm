OPENQASM 3.0;
gate g qubit_0,qubit_1 { x qubit_0; v qubit_1; }
qubit qubit_0;
qubit qubit_1;
for int k in [0:0] { g qubit_1, qubit_0; }
