# The passes refused operations that span qubits without coupling them

**Found by** a tester of the files.

**How it showed.** With a list of pairs, a routed loop with `break_loop` or `continue_loop` raised "qubits 0 and 2 share a gate". So did `NPhasedX`,
`TwinPhasedX`, and a two-qubit gate made of one-qubit gates, such as `pauli`.

**Cause.** [The check of kept operations](fences-off-the-map.md) took whatever it did not open for a gate on all its pairs.

**Fix.** Jumps and pytket's wide rotations couple nothing. Two-qubit gates and boxes are opened too, and so is a gate under an inverse or a whole power.
A gate that has no definition until its parameters are bound counts as closed.

**Cost.** With a map, the definitions of kept two-qubit gates are built.

**Tests.** `test_a_jump_couples_no_qubits`, `test_an_operation_needs_a_pair_only_if_it_couples_it`,
`test_a_gate_that_cannot_be_opened_yet_needs_its_pairs` and `test_rotations_of_several_qubits_need_no_pair`, seen to fail.
