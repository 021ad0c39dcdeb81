# `status` gave no advice when ready replicas shared a machine

**Found by** a tester of the operator's tools.

**How it showed.** Three replicas on two machines were ready, saves waited, and `status` named no machine to start.

**Cause.** The advice counted replicas, where a save counts machines.

**Fix.** It counts machines. It also names a node to move when a whole group is on too few, and a holder that has left the cluster
file. It costs nothing.

**Tests.** `status_names_the_machines_to_start_when_the_ready_replicas_share_one`, `a_node_that_was_cut_from_the_file_by_hand_is_missed`.
