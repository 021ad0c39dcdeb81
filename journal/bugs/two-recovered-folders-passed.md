# Two folders of a recovered copy were taken for the cluster's

**Found by** a model tester. Copies of four of five folders ran apart after `cluster recover`, and deleted a job. Two of those very folders then started beside three originals. None was refused, and the job was hidden.

**Cause.** [Strangers](../running-apart.md) were counted only among the later log's voters. The recovery had left one original out, so it stood two against two.

**Fix.** Voters that the recovery has left out count too, but only beside an original that should have taken part in it and knows nothing of it. By themselves they are just what a real recovery leaves behind. If one that could decide is silent, the others wait up to 15 s for it.

**Left.** If it stays silent, or if only the recovered folders' own voters start beside given-up ones, the disks are those of a real recovery. The job is then hidden and named, and is never purged.

**Cost.** After a real recovery, a blackout in which half of the voters' disks go back unnoticed, while given-up voters return, now waits for an operator.

**Tests.** `voters_that_a_recovery_has_left_out_speak_only_beside_a_stranger`, and with real nodes `nor_do_two_very_folders_of_four_that_were_recovered_together`.

`known_issue_a_recovered_copy_that_starts_first_hides_a_job` shows what is still open.
