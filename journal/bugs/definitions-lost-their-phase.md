# An `unchanged` result defined `cp` with another phase

**Found by** the tester of devices (testers are models).

**How it showed.** `verify` gave a global phase of 0.25 for an OpenQASM 2 file with one `cp(1.0)`. Qiskit's `from_qasm_file` prefers its own `cp`, and so saw none.

**Cause.** `p` and `ecr` are defined with `gphase`, which OpenQASM 2 lacks, so it was left out.

**Fix.** Definitions use `u1` for `p`, and the `ecr` that needs no `gphase`.

**Cost.** None is known.

**Test.** `standard_gates_are_defined_with_their_phases_in_openqasm_2`.
