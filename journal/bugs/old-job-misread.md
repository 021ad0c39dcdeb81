# `fetch` returned an earlier release's job that was not equal to its input

**Found by** a tester of the operator's tools, and again by a tester of the first fix.

**How it showed.** A job of e74ece1 with `def ln`, a bare `barrier;`, or own gates `h` and `h_custom` was fetched after the upgrade with exit 0. `verify` refused the result.

**Cause.** The store holds what the old reader made of the input, and not its text. The read-back compares with that.

**Fix.** `fetch` fails a circuit of an earlier release's job that bears a mark of those mistakes. The job's ID tells the release, also for one from `store create`.
`fetch --force` writes it, for `verify` to judge with the input. `store export` needs no mark, since it verifies against the input itself.

| Mistake | Its mark |
|---|---|
| A subroutine was taken for a built-in gate or function | Its declaration |
| A renamed gate got the name of another | A kept gate `..._custom` |
| A built-in gate was defined anew between two kept statements of one text | One statement twice, with a built-in gate that the include lacks |
| A bare pause held only the qubits so far | It lists just those, one by one: the first registers, or the hardware qubits up to the highest so far. Others come only after it. |

**Cost.** An earlier job that bears such a mark by chance needs `--force`.

**What failed.** The first fix took any pause on `$0` to `$k` for a mark, which refused Qiskit's scheduled circuits, with no way round. The second missed registers, gates
defined anew and `store create`. It refused a register named `q_custom`, and had `store export` refuse what it could have verified.

**Still open, and no fix is possible from the store.** It has no digest, path or size of the input: a root's salt is random, a listing has only the file's name, and a proof names the
lowered circuit. So two inputs that were lowered alike cannot be told apart, and one of these pairs exists for every job:

- A bare pause before the first qubit was dropped, and a bare `delay` after only `$0` looks like a scheduler's. The result is equal to its input as an operator, but lacks some of that pause.
- b029919 took a file's own gate for the standard one of that name if the two agreed at a few fixed angles. A gate that differs elsewhere has to be built for those angles.

The same holds for [an integer argument that was lowered](earlier-job-in-braket.md). e74ece1 gives the same proof, result and counts for `gate g(t) a { rz(t/2) a; } g(3) q; v q;` as for `rz(1.5) q; v q;`.
It also stored a kept gate's `rx(t/2*2)` as `rx(angle_0)`, with no division left to find.

Only refusing every earlier job would catch these, and old data must open. So `fetch` warns on every such job.

**Tests.** `what_an_earlier_release_may_have_misread_is_not_returned` and `an_export_leaves_a_mark_for_its_input_to_judge`, seen to fail; `known_issue_a_misreading_that_left_no_mark_is_returned`.
