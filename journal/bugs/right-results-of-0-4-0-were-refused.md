# The fixes to kept statements refused right results of 0.4.0

**Found by** the model that wrote those fixes, and a model tester.

- **A job whose input has a subroutine that is now sealed** was lowered into other gates than its diffs start from, so `fetch` took its result for another input's. Such a job is now read as 0.4.0 read it. Its result is written, or fetched, if it leaves alone what is sealed. If not, the circuit fails, and the user is told to submit it again. A job of 0.4.0 also keeps its bodies if calls of a subroutine disagree on a direction, and that pair is then held only to what `verify` requires.
- **A qubit with a gate in both an `if` and its `else`** counted as one that may be idle. It now counts as busy around them.
- **A barrier that calls a classical subroutine** lost its zeros, unless that was one `return`. A subroutine now acts on qubits only if it names one, or calls one that does.
- **`verify` never ended** if calls ran a subroutine's pair both ways: the spelling turned a gate for ever. It now leaves a gate on a pair that lacks both directions.
- **`verify` refused such a file that came back unchanged,** since it compared the result without bodies to the input with them.

**Tests.** `a_job_of_0_4_0_is_lowered_as_it_was_then_and_may_not_change_what_is_sealed`, and in `statements.rs` `a_right_result_of_0_4_0_still_verifies`, `the_result_that_0_4_0_gave_such_a_file_gets_a_verdict` and `such_a_file_verifies_if_it_comes_back_unchanged`.

**Still open.** `verify` and `fetch` refuse a Braket result of 0.4.0 whose qubit is busy only by what its conditions mean, as under `if (f == 1)` and a later `if (f != 1)`. No condition is evaluated. A rerun writes a result that passes. `known_issue_a_released_result_whose_qubit_is_busy_only_by_its_conditions_is_refused` shows it.
