OPENQASM 3.0;
include "stdgates.inc";
const int n = 0x2;
@bind
input float[64] a;
input uint[4] w;
gate g(t) x,y { ctrl @ inv @ rx(t) x,y; pow(0.5) @ z y; }
gate sx y { rx(pi/2) y; }
qubit[n+2] q;
bit[2] c = "01";
let r = q[0:1] ++ q[{3}];
float u = 1_0.5;
negctrl(n) @ g(a) q[0], q[1], q[2], q[-1];
for int i in [0:2] { rz(u*i) r[i]; if (c[0]) break; else { sx q[1]; } }
switch (w) { case 0, 1 { g(1) q[0], q[1]; } default { u += 1; } }
def f(qubit p) -> bit { return measure p; }
#pragma note
box[10dt] { c[1] = f(q[2]); }
h r;
