OPENQASM 3.0;
#pragma braket verbatim // folded
box {
// regraft_body 0-1
rz(pi/2) $0;
rx(pi/2) $0;
rz(3.141592653589793+0.5) $0;
rx(pi/2) $0;
cz $0,$1;
rz(pi/2) $0;
}
