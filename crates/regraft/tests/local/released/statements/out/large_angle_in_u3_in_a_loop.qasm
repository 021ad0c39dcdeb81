OPENQASM 3.0;
include "stdgates.inc";
qubit[2] q;
for int i in [0:2] {
// regraft_body 0-1
rz(-3.141592653589793/2+0.3) q[0];
h q[0];
rz(10000000000.0) q[0];
h q[0];
rz(3.141592653589793/2+0.5) q[0];
}
