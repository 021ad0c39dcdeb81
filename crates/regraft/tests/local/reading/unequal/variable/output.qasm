OPENQASM 3.0;
include "stdgates.inc";
qubit q;
float tau = 0.5;
