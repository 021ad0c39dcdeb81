OPENQASM 3.0;
input int flag;
qubit[3] q;
x q[2];
x q[1];
if (flag > 0) {
// regraft_body 0-2
if (flag == 1) {
// regraft_body 0-2
cnot q[2],q[0];
cnot q[2],q[1];
} else {
// regraft_body 0-2
cnot q[2],q[0];
cnot q[2],q[1];
}
}
