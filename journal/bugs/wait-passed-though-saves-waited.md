# `status --wait` passed though saves waited

**Found by** the testers of the operator's tools and of the record, both models.

**How it showed.** It exited with 0 while two cut-off nodes held none of 20 saved diffs, while one of three machines was cut off and nothing could be saved, and while
all nodes were on two machines.

**Cause.** Replicas that could not save were named only if they left fewer than three nodes, on however few machines. A group on too few machines was let through on purpose,
so that nodes could be moved in turn.

**Fix.** Each replica that answers and cannot save fails the wait, and so does a group on too few machines.

**Cost.** Between two moves, an operator has to read the nodes' states instead of the exit code.

**Left.** A replica counts the peers that it reaches by nodes. One that reaches three nodes on two machines says that it cannot save only once a save has waited 5 s.

**Tests.** `a_wait_names_a_node_that_is_cut_off_though_the_others_can_save`, and `groups_on_two_machines_save_again_once_the_node_that_status_names_has_moved`, which used to demand exit 0.
