OPENQASM 3.0;
qubit q;
bit m;
if (1 == 2) { bit m = 1; }
v q;
v q;
m = measure q;
