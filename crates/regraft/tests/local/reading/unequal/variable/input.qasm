OPENQASM 3.0;
include "stdgates.inc";
float tau = 0.5;
qubit q;
rx(tau) q;
