OPENQASM 3.0;
input int flag;
qubit[3] q;
i q[0];
i q[1];
x q[2];
if (flag == 1) {
// regraft_body 0-1
}
