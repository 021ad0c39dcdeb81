# Cirq could not read an OpenQASM 3 result with `ecr`

**Found by** a tester of the clients.

**How it showed.** `QasmException: Syntax error` for every result of `--rules rz-sx-x-ecr` whose input Cirq 1.7 had exported as version 3.

**Cause.** The result's definition of `ecr` had a `gphase`, which Cirq's reader lacks.

**Fix.** It has `rz(pi/2)` for `gphase(-pi/4); s`, which is the same matrix. Changing `standard.inc` would change how `ecr` is lowered in a library with both `s` and `rz`, and earlier proofs would fail.
So only the written text changes. The standard wording, by which stored frames are compared, stays.

**Cost.** Such a frame holds its texts in both wordings.

**Test.** `ecr_is_defined_with_its_phase_and_no_gphase`.
