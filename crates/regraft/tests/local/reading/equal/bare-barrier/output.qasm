OPENQASM 3.0;
cnot $0,$3;
barrier $0,$1,$2,$3;
x $0;
