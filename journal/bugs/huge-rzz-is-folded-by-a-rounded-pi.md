# A huge `rzz` is folded by a rounded π

**Found by** a model tester of the last fixes.

**Symptom.** With the default options, `rzz(1e17)` came back as `rzz(-31830988618379068.0*3.141592653589793+100000000000000000.0)`. Qiskit evaluates that to another angle, so the result is another circuit there. An angle of 100 is right.

**Cause.** The writer took whole turns off the angle, and the reader dropped them exactly. So [the limit on sums](large-angle-swallowed-its-neighbour-in-a-file.md) never saw the parts.

**Wrong guess.** That only the fold into (0, π/2] escaped that limit.

**Fix.** An `rzz` or `rxx` above 2^24 is not folded. A call whose multiple of π and whose rest are both above 2^33 is a fence, so `verify` refuses such a result.

**Cost.** Such a gate stays outside the device's range.

**Test.** `test_qiskit_reads_the_result_of_a_huge_rzz_as_the_same_circuit`.
