OPENQASM 3.0;
const float a = 0.2;
qubit q;
box { float a = 1.5; }
ry(a) q;
