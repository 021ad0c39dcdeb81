# Loops in gates and Qibo's gates were refused, and tequila refuses sums

**Found by** a tester (testers are models).

| Fault | Fix | Test |
|---|---|---|
| A `for` in a gate's body was "not allowed", though the specification has it. | It is written out. All such loops of a file may come to 4 MiB of text. Keeping the definition as a fence would have been less code, and would have left its gates unoptimised. | `crates/model/qasm/tests/loops_in_gates.rs` |
| Qibo writes six gates with no definition. | A file with its signature knows them. Their matrices were compared with those of Qibo 0.3.6. | `qibos_own_gates_are_known_in_its_files` |
| PennyLane has no `U`, and refused the result of a `cx` that is defined from it. | Such a gate is called by its name again, unless the result needs that name for a library gate, or has a modifier on it, under which Qiskit would go by the name. A first version gave back only that name, and PennyLane then ran a `cz_custom` on the wrong wires. So all names come back, or none. | `a_cx_that_is_defined_from_u_keeps_its_name` |
| tequila takes a number or a multiple of π for an angle, and no sum. | **None.** One rounded number would not be exact. Two rotations would, but nothing marks a file as tequila's, so every result would get more gates. | `known_issue_tequila_cannot_read_an_angle_that_is_a_sum` |
