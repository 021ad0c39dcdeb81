OPENQASM 2.0;
include "qelib1.inc";
qreg a[2];
qreg b[1];
creg c[2];
ccx a[0],a[1],b[0];
barrier a;
measure a -> c;
if(c==1) x b;
