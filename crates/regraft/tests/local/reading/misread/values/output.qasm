OPENQASM 3.0;
include "stdgates.inc";
bit seen;
qubit[2] q;
bool failed;
seen = measure q[0];
failed = !bool(seen);
