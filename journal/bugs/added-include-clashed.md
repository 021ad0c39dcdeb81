# A result gained an include that its input lacked

**Found by** the tester of files (testers are models). Braket's refusal was a known issue.

**How it showed.** An OpenQASM 2 file in `U` and `CX` had `qreg t[1];`. Its result included `qelib1.inc`, which has a gate `t`, and no strict reader loaded it.
Braket refuses every include.

**Cause.** Only OpenQASM 3 could be written with no include, and `CX` counted as a gate that needs one.

**Fix.** Such a result defines the gates that it calls from `U` and `CX`.

**Cost.** None is known.

**Tests.** `a_file_in_u_and_cx_gets_no_include`, `test_no_added_include_clashes_with_a_register`.
