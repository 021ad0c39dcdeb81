# A group that was lost whole left its owner the only holder of the best

**Found by** porting the tests of [spares](../spares.md).

**How it showed.** All five replicas of a region died at once. Its owner cut a new round from its checked copy, and reported further gain. When the owner died too,
no successor could follow the way to that best. The job waited for ten minutes past its deadline, and ended with the input. Spares had covered this.

**Fix.** An owner asks control every few seconds whether each group on its way still has a replica. Once one has none, it saves a copy of its result, and one more before each report.
A successor gives that copy if it is cheaper than its own, and does not wait past the deadline for the lost group.

**Other ways.** Saving the lost group anew needs the steps of all its diffs, which the owner has already written out. A copy before every report of every circuit would fill the disks.
Even here, reports come only as the job grows older by a twentieth, so an hour's job saves about a hundred copies.

**Limit.** The successor does not search on, and the result is stale. An owner that dies in the first seconds after the five has saved no copy.

**A wrong first test** paused the owner while it held the last replica of the job's files, so nothing could be fetched at all.

**Tests.** `what_a_circuit_gains_after_all_replicas_of_its_group_have_died_outlives_its_owner`, `a_cut_circuits_best_outlives_a_group_of_an_earlier_round_and_then_its_owner`.
