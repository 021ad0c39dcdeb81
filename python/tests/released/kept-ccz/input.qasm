OPENQASM 3.0;
qubit[3] q;
def add(qubit a, qubit b, qubit c) { cnot a,b; cnot a,b; cnot a,c; }
ccnot q[0],q[1],q[2];
add(q[0],q[1],q[2]);
