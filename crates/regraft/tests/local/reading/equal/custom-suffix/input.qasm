OPENQASM 3.0;
include "stdgates.inc";
gate rz_custom(t) a { p(t) a; }
gate sxdg_redefined a { s a; h a; s a; }
gate h_custom a { rz(pi/2) a; sx a; rz(pi/2) a; }
qubit[2] q;
h_custom q[0];
rz_custom(0.3) q[1];
sxdg_redefined q[0];
cx q[0],q[1];
cx q[0],q[1];
