// The gates that every file may use, each with its exact global phase, in terms of four.
// A name that starts with an underscore is private to this file.

opaque h q;
opaque x q;
opaque rz(a) q;
opaque cx c,q;

// One qubit, diagonal.
gate id q { }
gate u0(length) q { }
gate p(a) q { gphase(a/2); rz(a) q; }
gate u1(a) q { p(a) q; }
gate phase(a) q { p(a) q; }
gate z q { p(pi) q; }
gate s q { p(pi/2) q; }
gate sdg q { p(-pi/2) q; }
gate t q { p(pi/4) q; }
gate tdg q { p(-pi/4) q; }

// One qubit, in other bases.
gate y q { gphase(pi/2); z q; x q; }
gate sx q { h q; s q; h q; }
gate sxdg q { h q; sdg q; h q; }
gate rx(a) q { h q; rz(a) q; h q; }
gate ry(a) q { sdg q; rx(a) q; s q; }
gate r(a,axis) q { rz(-axis) q; rx(a) q; rz(axis) q; }
gate u2(last,first) q { p(first+pi) q; h q; p(last) q; }
gate u3(a,last,first) q { gphase((first+last)/2); rz(first-pi/2) q; rx(a) q; rz(last+pi/2) q; }
gate u(a,last,first) q { u3(a,last,first) q; }
gate U(a,last,first) q { u3(a,last,first) q; }

// One cx.
gate CX c,q { cx c,q; }
gate cz c,q { h q; cx c,q; h q; }
gate cy c,q { sdg q; cx c,q; s q; }
gate ch c,q { s q; h q; t q; cx c,q; tdg q; h q; sdg q; }
gate ecr c,q { gphase(-pi/4); s c; sx q; cx c,q; x c; }

// Two cx.
gate crz(a) c,q { rz(a/2) q; cx c,q; rz(-a/2) q; cx c,q; }
gate crx(a) c,q { h q; crz(a) c,q; h q; }
gate cry(a) c,q { sdg q; crx(a) c,q; s q; }
gate cp(a) c,q { p(a/2) c; cx c,q; p(-a/2) q; cx c,q; p(a/2) q; }
gate cu1(a) c,q { cp(a) c,q; }
gate cphase(a) c,q { cp(a) c,q; }
gate cs c,q { cp(pi/2) c,q; }
gate csdg c,q { cp(-pi/2) c,q; }
gate csx c,q { h q; cs c,q; h q; }
gate cu(a,last,first,extra) c,q {
  p(extra+(first+last)/2) c;
  rz((first-last)/2) q;
  cx c,q;
  rz(-(first+last+pi)/2) q; rx(-a/2) q; rz(pi/2) q;
  cx c,q;
  rz(-pi/2) q; rx(a/2) q; rz(last+pi/2) q;
}
gate cu3(a,last,first) c,q { cu(a,last,first,0) c,q; }
gate rzz(a) c,q { cx c,q; rz(a) q; cx c,q; }
gate rxx(a) c,q { cx c,q; rx(a) c; cx c,q; }
gate ryy(a) c,q { sdg c; sdg q; rxx(a) c,q; s c; s q; }
gate rzx(a) c,q { h q; rzz(a) c,q; h q; }
gate dcx c,q { cx c,q; cx q,c; }
gate iswap c,q { s c; s q; h c; dcx c,q; h q; }

// Three cx.
gate swap c,q { dcx c,q; cx c,q; }
gate rccx b,c,q { h q; t q; cx c,q; tdg q; cx b,q; t q; cx c,q; tdg q; h q; }

// Six cx.
gate _ccz_tail b,c,q {
  tdg q; cx b,q; t q; cx c,q; tdg q; cx b,q; t c; t q;
  cx b,c; t b; tdg c; cx b,c;
}
gate ccz b,c,q { cx c,q; _ccz_tail b,c,q; }
gate ccx b,c,q { h q; ccz b,c,q; h q; }
gate _half_turn c,q { h q; t q; cx c,q; tdg q; h q; }
gate rc3x a,b,c,q {
  _half_turn c,q;
  cx a,q; t q; cx b,q; tdg q; cx a,q; t q; cx b,q; tdg q;
  _half_turn c,q;
}

// Seven cx: the first cx of the swap and the first of the Toffoli make one cy.
gate cswap b,c,q { s q; cy q,c; h q; _ccz_tail b,c,q; h q; cx q,c; }

// A phase on n qubits visits every parity in Gray-code order, with 2^n - 2 cx.
gate _visit(step) a,b,q { rz(step) q; cx a,q; rz(-step) q; cx b,q; rz(step) q; cx a,q; rz(-step) q; }
gate _c2p(angle) a,b,q { cp(angle/2) a,b; _visit(angle/4) a,b,q; cx b,q; }
gate _visit_twice(step) a,b,c,q { _visit(step) a,b,q; cx c,q; _visit(step) a,b,q; }
gate _c3p(angle) a,b,c,q { _c2p(angle/2) a,b,c; _visit_twice(angle/8) a,b,c,q; cx c,q; }
gate c3x a,b,c,q { h q; _c3p(pi) a,b,c,q; h q; }
gate c3sqrtx a,b,c,q { h q; _c3p(pi/2) a,b,c,q; h q; }
gate c4x a,b,c,d,q {
  h q;
  _c3p(pi/2) a,b,c,d;
  _visit_twice(pi/16) a,b,c,q; cx d,q; _visit_twice(pi/16) a,b,c,q; cx d,q;
  h q;
}
