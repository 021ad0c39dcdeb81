OPENQASM 3.0;
include "stdgates.inc";
def hop(qubit a, qubit b, qubit c) {
// regraft_body
cx a,b;
cx b,c;
cx c,b;
cx b,c;
rz(pi/4) b;
}
hop($0, $1, $2);
cx $2,$3;
