# Drains went below five machines, or never returned

**Found by** two model testers, on 06930d9e, as three finds.

**Symptom.** Four of seven nodes were drained at once. All four commands refused, and all four nodes went on draining, so new jobs got three replicas. With no job listed, `remove` took two of five, and never returned from the third. `drain` printed "has 0 replicas left" for ever if one log could not be opened. Nothing undid a drain.

**Cause.** Only the client checked, on an overview that it had read before, and only if the node held a replica. A former log that could not be read was tried without end, and nobody was told.

**Fix.** Control refuses the drain of a running node that would leave under five storing machines (`control/src/floor.rs`). A dead node is never refused: if no machine can take its seats, it is removed and they wait for the next. The planner takes drains back while under five machines are left that are neither dead nor leaving. That mends a cluster that 0.4.0 has left draining, and a drain whose heir dies. A node names a former log that it cannot read, so `drain` ends and `status` says what to do.

A second model tester found that the drain still hung once control knew the stopped replica to be behind, since a handover waits for a whole group. A leaving node now loses such a seat at once.

A third found that a circuit waited for ever for five holders that were removed with their seats, since they no longer counted as given up. A removed holder is now never awaited.

**What lost.** A command that undoes a drain would be a feature, and would need an operator who knows of it. Taking a drain back as soon as an heir is down would end drains for every restart.

**Cost.** A cluster of five or fewer can no longer shrink by deleting its jobs. Stop the node, and then remove it. A drained node that is left running may be used again. A drain whose heirs all lack the memory still waits.

**Tests.** Those of `control/tests/control/floor.rs`, `a_cluster_with_no_job_keeps_five_running_machines_and_lets_a_dead_one_go` and `a_drain_ends_and_says_why_if_a_log_cannot_be_read`. In `a_node_leaves_with_a_hidden_job_only_if_no_other_can_take_it` the node of five is now dead, since a running one is refused.
