OPENQASM 3.0;
include "stdgates.inc";
def r(float a) { rx(a) $0; }
float th = 1.0;
h $0;
r(th);
h $0;
cx $0,$1;
