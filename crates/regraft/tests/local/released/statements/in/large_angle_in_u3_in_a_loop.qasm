OPENQASM 3.0;
include "stdgates.inc";
qubit[2] q;
for int i in [0:2] {
u3(1e10,0.5,0.3) q[0];
cx q[0],q[1];
cx q[0],q[1];
}
