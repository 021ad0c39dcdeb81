# A diff was saved on two machines after a node moved

**Found by** a tester of the store and a tester of the operator's tools.

**How it showed.** A dead node was replaced on another node's machine. Diffs were saved on the two and a third, and lost with two machines.

**Cause.** A replica read the machines once, when it was opened.

**Fix.** Each round follows the cluster file. Each status says whom its sender shares a machine with, so one node with the new file is enough.
After a move no earlier acknowledgement counts, not even for a duplicate, and links reconnect.

**Cost.** One `stat` a round, and a byte a status.

**Tests.** `two_seats_count_once_as_soon_as_any_holders_node_has_them_on_one_machine`, `an_acknowledgement_from_the_old_machine_does_not_count_for_the_new_one`, `running_nodes_count_machines_as_the_cluster_file_has_them`.
