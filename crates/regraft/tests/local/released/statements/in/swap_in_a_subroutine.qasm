OPENQASM 3.0;
include "stdgates.inc";
def hop(qubit a, qubit b, qubit c) { cx a, b; cx a, b; cx a, b; swap b, c; t b; }
hop($0, $1, $2);
cx $2, $3;
