# An `unchanged` result was lowered

Found by the tester of files (testers are models), in 28 of 5,000 random files. Six `rzz` came back as twelve `cx`, with `unchanged` in the report.

**Cause.** The input is written again in its own gates, and read back. If the file defines `h` from `U` and also inverts it, or mixes Braket's names
with others, that text reads as other gates. The lowered input was written instead.

**Fix.** The result is then a copy of the file, which every reader of the input takes.

A copy in all cases would be simpler. It was not chosen, since a result defines gates such as `rzz` that `qelib1.inc` lacks, and so loads in strict readers.

**Cost.** None is known.

**Test.** `test_an_unchanged_result_keeps_its_gates_if_a_gate_from_u_is_inverted`.
