OPENQASM 3.0;
const float a = 0.2;
qubit q;
rz(-pi/2) q;
h q;
rz(0.2) q;
h q;
rz(pi/2) q;
box { float a = 1.5; rx(a) q; }
h q;
