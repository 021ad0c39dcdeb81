# An inverse `u3` adds to a huge angle

**Found by** a model tester of the last fixes.

**Symptom.** `inv @ u3(0.5,1e17,0)` came back with `rz(-3.141592653589793/2-100000000000000000.0)`, which readers round. `verify` accepted it. Without `inv @` the gate stays as written.

**Cause.** [The rule](large-angle-swallowed-its-neighbour-in-a-file.md) that keeps such a gate as written does not hold under the modifier.

**Fix.** The lowering of a modified call asks the same question, and keeps the call as written.

**Cost.** An earlier proof that opened such a call is refused.

**Test.** `test_qiskit_reads_the_result_of_an_inverse_with_a_huge_angle_as_the_same_circuit`.
