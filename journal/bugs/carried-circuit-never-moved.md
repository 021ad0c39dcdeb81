# A carried circuit never left a lost group

**Found by** the testers of jobs and of the record, both models.

**How it showed.** With three replicas dead it tried a spare 16 times and never moved. If they died while its diffs were being saved, it asked them until the deadline.

**Cause.** The client kept only the outlines of carried rewrites, and a spare needs their steps. Saving them insisted on one group.

**Fix.** On a cluster the steps are kept. A save that fails asks whether the group is out of reach, and if so the circuit is saved in another.

**Cost.** The steps of carried rewrites take room in the client's spill file.

**Tests.** `a_carried_circuit_moves_from_a_lost_group`, `a_group_that_is_lost_while_carried_diffs_are_saved_is_replaced` (cluster).

**Since 0.4.0** there are no spares and no catalogue. A group that loses its majority goes on as a successor, from the logs that are left, so nobody needs the steps.
