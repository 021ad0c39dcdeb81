OPENQASM 3.0;
include "stdgates.inc";
def ln(float a) -> float { return 2*a; }
qubit q;
rx(ln(0.5)) q;
