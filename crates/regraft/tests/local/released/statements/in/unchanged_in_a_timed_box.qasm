OPENQASM 3.0;
include "stdgates.inc";
def keep(qubit a, qubit b) { cx a, b; cx b, a; }
qubit[2] q;
box[100ns] { keep(q[0], q[1]); }
for int i in [0:1] { cx q[0], q[1]; cx q[0], q[1]; }
