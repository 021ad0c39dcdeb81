# A file with no version line came back as OpenQASM 2

**Found by** the tester of files (testers are models).

**How it showed.** Qiskit's `qasm3.loads` read a file with `stdgates.inc` and `qreg`, and refused its result.

**Cause.** Version 2 was tried first, and its reader takes either include.

**Fix.** The include says which version is tried first.

**Cost.** Such results are now in OpenQASM 3. Earlier ones [still verify](../one-reading.md#eras).

**Tests.** `a_file_with_no_version_has_that_of_its_include`, `test_a_file_with_stdgates_and_no_version_stays_of_version_3`.
