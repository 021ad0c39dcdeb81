OPENQASM 3.0;
include "stdgates.inc";
qubit[4] q;
rz(3.141592653589793/4+18014398509481984.0) q[0];
