// A 16-bit ripple-carry adder: b = a + b, with a carry in and a carry out.
OPENQASM 2.0;
include "qelib1.inc";

gate carry c, b, a { cx a, b; cx a, c; ccx c, b, a; }
gate sum c, b, a { ccx c, b, a; cx a, c; cx c, b; }

qreg carry_in[1];
qreg a[16];
qreg b[16];
qreg carry_out[1];
creg result[16];

carry carry_in[0], b[0], a[0];
carry a[0], b[1], a[1];
carry a[1], b[2], a[2];
carry a[2], b[3], a[3];
carry a[3], b[4], a[4];
carry a[4], b[5], a[5];
carry a[5], b[6], a[6];
carry a[6], b[7], a[7];
carry a[7], b[8], a[8];
carry a[8], b[9], a[9];
carry a[9], b[10], a[10];
carry a[10], b[11], a[11];
carry a[11], b[12], a[12];
carry a[12], b[13], a[13];
carry a[13], b[14], a[14];
carry a[14], b[15], a[15];
cx a[15], carry_out[0];
sum a[14], b[15], a[15];
sum a[13], b[14], a[14];
sum a[12], b[13], a[13];
sum a[11], b[12], a[12];
sum a[10], b[11], a[11];
sum a[9], b[10], a[10];
sum a[8], b[9], a[9];
sum a[7], b[8], a[8];
sum a[6], b[7], a[7];
sum a[5], b[6], a[6];
sum a[4], b[5], a[5];
sum a[3], b[4], a[4];
sum a[2], b[3], a[3];
sum a[1], b[2], a[2];
sum a[0], b[1], a[1];
sum carry_in[0], b[0], a[0];
measure b -> result;
