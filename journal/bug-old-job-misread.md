# `fetch` returned an earlier release's job that was not equal to its input

**Found by** a tester of the operator's tools, and again by a tester of the first fix.

**How it showed.** A job of e74ece1 with `def ln`, a bare `barrier;`, or own gates `h` and `h_custom` was fetched after the upgrade with exit 0. `verify` refused the result.

**Cause.** The store holds what the old reader made of the input, and not its text. The read-back compares with that.

**Fix.** `fetch` and `store export` fail a circuit of an earlier release's job that bears a mark of those mistakes: a subroutine with a built-in gate's or
function's name, a kept gate `..._custom`, or a pause on just the hardware qubits so far, with a higher one after it. The job's ID tells the release.
`fetch --force` writes it, for `verify` to judge with the input.

**Cost.** An earlier job that bears such a mark by chance needs `--force`.

**What failed.** The first fix took any pause on `$0` to `$k` for a mark, which refused Qiskit's scheduled circuits, with no way round. Some mistakes leave no mark: a bare
pause before a later register or before the first hardware qubit, a built-in gate defined anew after a kept call, and a gate that b029919 took for a standard one by
sampling its angles. Nor does a group from `store create` tell its release. No fix is possible without the input, so `fetch` warns on every earlier job.

**Tests.** `what_an_earlier_release_may_have_misread_is_not_returned`, seen to fail; `known_issue_a_misreading_that_left_no_mark_is_returned`.
