# A new disk held every circuit in memory, and libraries stayed for good

**Found by** a reading of the journal and the manual's limits.

**How it showed.** A node with an empty disk copied all kept circuits at once and held each for five minutes, so replacing a node took the memory of all jobs together.
The file and the memory of each rule library stayed after its jobs were deleted.

**Cause.** Only groups with a log began asleep. Nothing recorded which groups use a library.

**Fix.** Of the groups that a starting node has no log of, all but the 16 newest copy 16 at a time, and sleep once they have caught up. One whose log stops growing gives up its turn and goes on trying.
The depot notes each group that asks for a blob. The scrub removes those that only deleted groups have used, and only when every folder on the disk is that of a replica which has caught up.

**Cost.** Groups whose peers are away start at 16 a second. A running job's circuit that was put to sleep reads its log once more. A library is sent again if a later job has it.

**Tests.** `a_node_with_an_empty_disk_keeps_only_its_newest_circuits_awake`, `replicas_copy_in_turns_and_one_that_is_stuck_gives_up_its_own`,
`a_library_goes_with_the_last_job_that_has_it`, `no_library_is_removed_while_a_folder_has_not_been_read`.
