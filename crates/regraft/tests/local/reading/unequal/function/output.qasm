OPENQASM 3.0;
include "stdgates.inc";
qubit q;
h q;
def ln(float a) -> float { return 2*a; }
rz(log(0.5)) q;
h q;
