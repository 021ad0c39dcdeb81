# Braket gave a result other bit strings, depending on a branch

**Found by** the tester of programs, a model.

**How it showed.** Two qubits' gates cancelled outside an `if`, and their others were in its block. If that did not run, Braket gave `1` for `001`. `verify` accepted the result.

**Cause.** Braket and PennyLane leave out a qubit on which no gate has run. The writer and the checker asked only whether the file had a gate on it anywhere.
The same mistake added a qubit whose gates had all been in a block, and lost those of a subroutine whose gates cancelled. Of 120 seeded programs, 0.4.0 got 100 wrong.

**Fix.** `qasm/src/branches.rs` parts a file into branches, whose gates all run or none. A result has a gate on a qubit in each branch in which its input had the first,
and an `id` there if none is left. `verify` compares those.

**A wrong guess.** I first let `verify` excuse only a qubit with a gate or a measurement at the top of both files. It then refused 6 of the 20 right results of 0.4.0, whose qubits
kept statements and calls use. `verbatim/sure.rs` now finds those, and 2 of the 20 are still refused. It does not see, for one, that an `if` and its `else` both use a qubit.

**Cost.** An `id` for each emptied qubit of a branch, in files with no include.

**Tests.** `test_braket_has_the_same_qubits_whichever_branches_run`, `a_wrong_result_of_0_4_0_is_refused_and_neither_kept_nor_carried`,
and `known_issue_a_released_result_whose_qubit_is_busy_in_every_branch_is_refused`.

**A second model tester** found that a gate which is only a `gphase` was not followed by branch. In a branch it now counts as a gate, so Braket's circuits, which skip it, get an `id` there. At the top, a gate in a branch no longer stands in for it. `a_gate_that_is_only_a_phase_keeps_its_qubit_busy_just_where_it_did` tests that.
