# A node of the catalogue that hung through a restore deleted the job again

**Found by** the tester of disks and deletions, a model.

**How it showed.** A job was deleted by mistake. One node was paused while the other four were restored, or given `undelete`. Ten more diffs were saved. When it resumed, the job went from all five.

**Cause.** Tombstones were judged only when their holder's replica opened. Peers copied from a running one unchecked.

**Fix.** Before a peer's new start first fetches entries, a running node asks whether that peer has its saved tombstones. If not, it hears the other disks and applies [the same rule](../whose-tombstone.md).
If a tombstone is unfounded the node exits and says why, and its next start drops it. It cannot go on, since its memory has the job as deleted.

**A wrong first version** let two foreign folders that look original stop the third of three nodes. `nor_do_the_very_folders_that_the_whole_restore_replaced` caught it. Now three peers must lack the tombstone.

It still served the fetch [if too few peers answered](early-waking-deleted-a-restored-job.md).

**Cost.** One more call for each restart of a peer. One that has missed a deletion waits a second longer if another node is down.

**Test.** `a_node_of_the_catalogue_that_has_hung_meanwhile_does_not_delete_the_job_again`
