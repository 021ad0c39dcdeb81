# A result gained an include that its input lacked

**Found by** the tester of files (testers are models). Braket's refusal was a known issue.

**How it showed.** An OpenQASM 2 file in `U` and `CX` had `qreg t[1];`. Its result included `qelib1.inc`, which has a gate `t`, and no strict reader loaded it.
Braket refuses every include.

**Cause.** Only OpenQASM 3 could be written with no include, and `CX` counted as a gate that needs one.

**Fix.** Such a result defines the gates that it calls from `U` and `CX`, and keeps the file's own definitions of standard gates.
Beside a register called `x`, its gate is `x_custom`.
One whose input has only Braket's gates defines those that Braket lacks, as in OpenQASM 3.

**What failed.** Putting those definitions first. The result's `rz` then took the name of a kept `rz_custom` when it was read back.

**Cost.** Qiskit loads neither an OpenQASM 2 file in `h` and `cz` that lacks its include, nor now its result. Add the include to the input.

**Tests.** `a_file_in_u_and_cx_gets_no_include`, `a_kept_standard_gate_that_is_defined_from_u_needs_no_include`, `openqasm_2_in_brakets_gates_gets_no_include`,
`test_no_added_include_clashes_with_a_register`.
