OPENQASM 3.0;
include "stdgates.inc";
qubit[1] s;
h s[0];
