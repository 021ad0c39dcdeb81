# A full disk could still end every start, or keep the catalogue stopped

**Found by** two testers, of the operator's tools and of the [last fix for full disks](full-node-never-starts.md).

**How it showed.** Nodes whose disks a large circuit had filled exited within 3 s of each start, though 7 MiB were free between starts. And on three machines, one node with 200 KiB free kept every job from being deleted.

**Cause.** Any write that found no room ended the node, so each fix had to guess from the free space whether a replica might be opened. The first guess missed that an exit frees the index's nameless files, which the next start
writes again. The second took two of three replicas for enough to save.

**Fix.** No guess is needed if a wrong one does no harm. A write that finds no room has only been cut short, so its replica can be opened again, as after a crash. Until all of a node's replicas have caught up with 3 MiB free,
such a write stops only that replica. So does one that is made to wake a replica. If it was the catalogue's, the node gives up its reserve and stops the circuits' replicas. The catalogue's replica no longer stands aside,
and the roll calls that ended that are gone. A log is not padded on a disk with under 1 MiB free.

**What failed.** At first the part of a write that did fit was left in the log, and a tester saw each retry warn of damage. It is now cut off at once.

**Cost.** A replica that does not fit reads its log again at each retry, once a minute in the end, and cannot be read until there is room. A failed sync still ends the node, whatever its cause, and so does a disk that fills
under a node that has run with room.

**Tests.** `a_start_that_fills_the_disk_stays_up_and_its_job_can_be_deleted` and `a_job_is_deleted_though_one_of_three_machines_is_nearly_full`, both seen to fail. `a_full_disk_of_an_earlier_release_is_upgraded` now
requires the node to become ready, where it waited for its catalogue to stop.
