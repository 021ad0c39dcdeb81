OPENQASM 3.0;
include "stdgates.inc";
input float[64] theta;
gate rzz(p0) _gate_q_0, _gate_q_1 {
  cx _gate_q_0, _gate_q_1;
  rz(p0) _gate_q_1;
  cx _gate_q_0, _gate_q_1;
}
bit[2] c;
qubit[3] q;
qubit lone;
/* a comment */
h q[0];
rzz(2*theta + pi/4) q[0], q[1];
cp(π/8) q[2], lone;
c[0] = measure q[0];
if (c == 1) {
  x q[1];
}
barrier q[0], q[1];
reset q[2];
U(pi/2, 0, theta) lone;
