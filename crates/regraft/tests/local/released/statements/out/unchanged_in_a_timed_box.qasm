OPENQASM 3.0;
include "stdgates.inc";
qubit[2] q;
def keep(qubit a, qubit b) {
// regraft_body
cx a,b;
cx b,a;
}
box[100ns] { keep(q[0], q[1]); }
for int i in [0:1] {
// regraft_body 0-1
}
