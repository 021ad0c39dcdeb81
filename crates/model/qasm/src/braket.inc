// The gates that Amazon Braket knows without an include file, other than those with standard names.

gate i q { }
gate si q { sdg q; }
gate ti q { tdg q; }
gate v q { sx q; }
gate vi q { sxdg q; }
gate phaseshift(a) q { u1(a) q; }
gate prx(a,axis) q { r(a,axis) q; }
gate gpi(axis) q { rz(-axis) q; x q; rz(axis) q; }
gate gpi2(axis) q { r(pi/2,axis) q; }

gate cnot c,q { cx c,q; }
gate cv c,q { csx c,q; }
gate cphaseshift(a) c,q { cu1(a) c,q; }
gate cphaseshift00(a) c,q { x c; x q; cp(a) c,q; x c; x q; }
gate cphaseshift01(a) c,q { x c; cp(a) c,q; x c; }
gate cphaseshift10(a) c,q { x q; cp(a) c,q; x q; }
gate xx(a) c,q { rxx(a) c,q; }
gate yy(a) c,q { ryy(a) c,q; }
gate zz(a) c,q { rzz(a) c,q; }
gate xy(a) c,q { sx c; sx q; cx c,q; rx(-a/2) c; rz(-a/2) q; cx c,q; sxdg c; sxdg q; }
gate pswap(a) c,q { dcx c,q; p(a) q; cx c,q; }
gate ms(first,second,a) c,q { rz(-first) c; rz(-second) q; rxx(a) c,q; rz(first) c; rz(second) q; }

gate ccnot b,c,q { ccx b,c,q; }
