OPENQASM 3.0;
def ms(float a) { rx(a) $0; }
float th = 1.0;
ms(th);
cnot $0,$1;
