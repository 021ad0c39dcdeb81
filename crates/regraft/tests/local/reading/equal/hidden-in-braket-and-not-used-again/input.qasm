OPENQASM 3.0;
const float a = 0.2;
qubit q;
ry(a) q;
box { float a = 1.5; rx(a) q; }
h q;
