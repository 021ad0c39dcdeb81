OPENQASM 3.0;
qubit q;
bit m;
x q;
if (1 == 2) { bit m = 1; }
m = measure q;
