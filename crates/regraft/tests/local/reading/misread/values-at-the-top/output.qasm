OPENQASM 3.0;
include "stdgates.inc";
const int k = 1;
bit seen;
qubit[2] q;
x q[0];
bool failed;
seen = measure q[0];
failed = !bool(seen);
