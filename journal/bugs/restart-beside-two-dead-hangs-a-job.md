# A restart beside two dead nodes of five hung a job

**Found by** a model tester, also on the last release. On five machines two died, and the process of a third restarted. Two minutes after the deadline the circuit was `running` with no cause, and `wait` had not returned. Removing the two did not help. Starting them did. Another met it beside two short disks that had dropped a deleted job: a new machine never caught up, and `cluster remove` did not end.

**Cause.** A replica that has only restarted is not reported as behind. It cannot catch up from two peers, but control saw a majority, and so neither a holdup nor an absence.

**Fix.** A restarted replica that has had nothing to copy for ten seconds tells control that it waits. If two of its group's holders are down or have dropped their copies, that counts as [volunteering](../volunteers.md). The group then gets a successor, which awaits the absent holders as any other does.

**Not chosen.** The node could call itself behind without asking. But it cannot tell dead peers from those that are slow to open their logs after a blackout, and all groups would get successors.

**Cost.** A command every ten seconds from each replica that waits. The group is silent for about 25 s.

**Tests.** `a_restart_beside_two_dead_nodes_of_five_hangs_no_job`, `test_a_restart_beside_two_dead_machines_hangs_no_job` and `a_restarted_holder_that_waits_beside_two_dropped_copies_counts_as_behind`.
