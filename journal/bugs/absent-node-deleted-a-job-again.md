# A node that was down for `undelete` deleted the job again

**Found by** the tester of the operator's tools, a model.

**How it showed.** A job was had back with one machine down, and more diffs were confirmed. That machine returned as another was restored from a copy with the tombstone. The job went from all five.

**Cause.** `undelete` left only an absence, which two holders outweigh.

**Fix.** It also leaves a note that counts how often the job has been had back. A tombstone is dropped if a disk without it has a higher count than stands before the tombstone in its own log.
The order in the log matters, since a hung node may copy the note before it stops. A later deletion follows the note, and so stands.

A disk that shows itself a copy is not believed, since an operator may well get a job back in a copy that runs apart. A note that revokes a tombstone for every reader was [rejected again](../setting-aside.md) for that reason.

**Cost.** A new kind of entry in the catalogue. A foreign folder that looks original and has had a job back brings it back, if all nodes start together.

**Tests.** `a_job_stays_back_when_an_absent_node_returns_beside_copies_that_have_it_deleted`, `the_third_of_three_nodes_does_not_delete_a_job_that_was_had_back_while_it_hung`,
`a_second_deletion_stands_beside_disks_that_only_know_the_job_to_be_back`
