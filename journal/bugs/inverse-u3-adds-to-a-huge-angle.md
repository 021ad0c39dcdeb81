# An inverse `u3` adds to a huge angle

**Found by** a model tester of the last fixes.

**Symptom.** `inv @ u3(0.5,1e17,0)` came back with `rz(-3.141592653589793/2-100000000000000000.0)`, which readers round. `verify` accepted it. Without `inv @` the gate stays as written.

**Cause.** [The rule](large-angle-swallowed-its-neighbour-in-a-file.md) that keeps such a gate as written does not hold under the modifier.

**Fix.** None yet: it is [open](../../README.md#known-issues), so no fix has confirmed the cause.

**Test.** `test_known_issue_an_inverse_u3_adds_to_a_huge_angle`, which is expected to fail.
