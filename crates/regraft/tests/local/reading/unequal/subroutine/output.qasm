OPENQASM 3.0;
include "stdgates.inc";
gate r(angle_0,angle_1) qubit_0 { rz(-angle_1) qubit_0; rx(angle_0) qubit_0; rz(angle_1) qubit_0; }
def r(float a) { rx(a) $0; }
float th = 1.0;
r(th);
cx $0,$1;
