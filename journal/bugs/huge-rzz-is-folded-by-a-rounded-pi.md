# A huge `rzz` is folded by a rounded π

**Found by** a model tester of the last fixes.

**Symptom.** With the default options, `rzz(1e17)` came back as `rzz(-31830988618379068.0*3.141592653589793+100000000000000000.0)`. Qiskit evaluates that to another angle, so the result is another circuit there. An angle of 100 is right.

**Cause.** The angle is brought into (0, π/2] by adding a multiple of π. That step escapes [the limit on sums](large-angle-swallowed-its-neighbour-in-a-file.md).

**Fix.** None yet: it is [open](../../README.md#known-issues), so no fix has confirmed the cause.

**Test.** `test_known_issue_a_huge_rzz_is_folded_by_a_rounded_pi`, which is expected to fail.
