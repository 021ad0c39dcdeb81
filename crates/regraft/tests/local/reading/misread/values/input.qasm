OPENQASM 3.0;
include "stdgates.inc";
bool failed;
bit seen;
qubit[2] q;
cx q[0],q[1];
cx q[0],q[1];
seen = measure q[0];
failed = !bool(seen);
