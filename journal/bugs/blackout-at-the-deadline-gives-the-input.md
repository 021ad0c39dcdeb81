# A blackout at the deadline gives the bare input

**Found by** the promise check, in the scenario `crashes`.

**Symptom.** All nodes die 6 s before the end of `optimize --time 20s`. It has shown a cut of 41%, but writes its input, names the cause and exits with 1. A later `fetch` has the gain.

**Cause.** A copy of the best is stored by then, but the client downloads it only once the circuit is overdue.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_optimize_writes_the_input_if_the_cluster_is_down_at_the_deadline`, which is expected to fail.
