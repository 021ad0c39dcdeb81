OPENQASM 2.0;
include "qelib1.inc";
// Every kind of statement.
qreg q[3];
qreg r[2];
creg c[2];
opaque box(t) a,b;
gate turn(t,u) a,b { rz(t/2+u) a; cx a,b; barrier a,b; U(t,-u,pi/2^3) b; }
gate twice(t) a,b { turn(t,1e-3) a,b; turn(sqrt(2)*t,sin(t)) b,a; }
h q;
twice(0.25) q[0],r[1];
ccx q[0],q[1],q[2];
box(1/pi) q[1],r[0];
measure r -> c;
if(c==1) sx q[0];
if(c==3) twice(ln(2)) q[1],q[2];
reset q[1];
cu1(3*pi/7) q[2],q[1];
barrier q,r[0];
swap r[0],r[1];
rz(0.12345678901234566) q[0];
