OPENQASM 3.0;
include "stdgates.inc";
qubit[4] q;
def two() -> int { int n = 1; return n + 1; }
barrier q[two()];
