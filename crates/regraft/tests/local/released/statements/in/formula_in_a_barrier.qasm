OPENQASM 3.0;
include "stdgates.inc";
qubit[3] q;
def half(int n) -> int { return n / 2; }
barrier q[half(2)];
cx q[1], q[2];
