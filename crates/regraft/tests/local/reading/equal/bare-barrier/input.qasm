OPENQASM 3.0;
cnot $0,$3;
h $3; h $3;
barrier;
x $0;
