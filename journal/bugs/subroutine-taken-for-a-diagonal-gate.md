# `--zero` took a subroutine for the standard gate of its name

With `def z(qubit a) { x a; }`, the statement `if (c[0]) z q[0];` kept the known value of `q[0]`. A later `cx` from it was removed, and the proof verified. No release had this.

A value outlasts a conditioned diagonal gate, unless the file defines that name. Only the frame's declarations were searched for a definition, and a subroutine is one of its statements. Now both are.

It was found by taking that guard out: its test still passed. The test's input had an opaque `z`, which never reached the guard, and a file's own gates are renamed before it. The test now has the subroutine.
