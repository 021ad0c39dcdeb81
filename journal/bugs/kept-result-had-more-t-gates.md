# A rerun kept an earlier release's result with more T gates than its input

**Found by** a tester of the clients.

**How it showed.** `b029919` merged two `rz(pi/8)` into a T gate. A rerun into its folder kept that result as cheaper, and reported `t` from 0 to 1 with no warning.

**Cause.** An earlier result was weighed only by its two-qubit gates and all its gates.

**Fix.** A cheaper one with more rotations of either kind than the input is replaced, and copies of it are kept. It stays if the new result has more too, as the `fetch` of that release's job may.

**Cost.** The folder's result can become dearer.

**Test.** `a_cheaper_result_with_more_t_gates_than_its_input_is_set_aside`.
