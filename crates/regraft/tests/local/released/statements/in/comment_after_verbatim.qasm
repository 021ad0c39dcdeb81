OPENQASM 3.0;
#pragma braket verbatim // folded
box {
rx(0.5) $0;
cz $0, $1;
cz $0, $1;
cz $0, $1;
}
