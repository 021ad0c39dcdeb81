# Finished jobs filled the nodes' memory

**Found by** a model tester of limits, on 06930d9e.

**Symptom.** Five nodes of 1 GiB ran jobs of 1,000 tiny circuits. Each kept about 30 kB for every finished circuit. After 9,000 to 16,000 they refused all diffs, and some aborted.

**Cause.** A finished group's replica only slept. It kept its roster, its queues, its buffers and its driver for as long as its job was kept, and neither the node nor control counted them. Each slot also had room for a second replica that is hardly ever used.

**Fix.** It [closes, and leaves a bookmark](../closing-finished-replicas.md).

**Cost.** The first call after that reads the group's log. See the decision for the figures.

**Tests.** `a_finished_group_closes_and_goes_on_in_the_same_start_with_two_peers_gone`, `a_closed_log_that_goes_back_is_not_resumed_but_copied_again`.
