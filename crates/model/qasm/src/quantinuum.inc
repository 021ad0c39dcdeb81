// The gates of Quantinuum's hqslib1.inc that are not standard ones.

gate Rz(a) q { rz(a) q; }
gate U1q(a,axis) q { r(a,axis) q; }
gate ZZ c,q { gphase(-pi/4); s c; s q; cz c,q; }
gate RZZ(a) c,q { rzz(a) c,q; }
gate Rxxyyzz(xx,yy,zz) c,q {
  gphase(pi/4);
  rz(pi/2) q;
  cx q,c; rz(zz+pi/2) c; ry(xx+pi/2) q;
  cx c,q; ry(-yy-pi/2) q;
  cx q,c; rz(-pi/2) c;
}
opaque Rxxyyzz_zphase(xx,yy,zz,first,second) c,q;
opaque sleep(length) q;

// That file and the tools that write for it disagree on these, so they stay as they are.
opaque cu3(a,last,first) c,q;
opaque c3sqrtx a,b,c,q;
opaque c4x a,b,c,d,q;
