OPENQASM 3.0;
qubit q;
h q;
rz(1.5) q;
h q;
