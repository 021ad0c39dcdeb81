# A gate with two controls does not follow a layout

**Found by** a model tester of the clients.

**Symptom.** A file with no include has a swap and `ctrl(2) @ inv @ cz` on hardware qubits. With `--layout free --coupling all` it keeps its layout, with the warning "has not followed its qubits".

**Cause.** Not traced. The statement is written back as `ctrl @ ctrl @ inv @ cz`, and the check of the moved text refuses it.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_a_free_layout_cannot_move_a_gate_with_two_controls`, which is expected to fail.
