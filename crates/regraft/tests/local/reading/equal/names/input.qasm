OPENQASM 3.0;
include "stdgates.inc";
const int n = 1;
input float t;
qubit[2] q;
bit[2] b;
let w = q[0:1];
def drive(qubit q, float tau) { rx(tau) q; }
h q[0]; h q[0]; cx q[0],q[1]; cx q[0],q[1];
for int b in [0:n] { rz(b*t) q[0]; }
for float euler in {0.5} { rx(euler) w[1]; }
drive(q[0], 0.5);
rz(tau/3+euler) q[1];
barrier;
