OPENQASM 3.0;
bit[2] b;
cnot $0, $1;
i $3;
#pragma braket verbatim
box{ ms(0.1, 0.2, 0.3) $0, $2; }
ctrl(2) @ phaseshift(0.9) $0, $1, $2;
b[0] = measure $1;
if (b[0]) { v $2; }
#pragma braket result probability all
