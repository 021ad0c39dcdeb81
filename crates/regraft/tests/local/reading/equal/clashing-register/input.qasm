OPENQASM 3.0;
qubit[1] s;
U(pi/2,0,pi) s[0];
