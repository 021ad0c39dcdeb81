# A whole restore passes for a blackout

**Found by** model testers of restores.

**Symptom.** A job is deleted, the cluster is backed up, and the job is undeleted. After a whole restore the deletion is trusted, `status` does not name the job, and it waits for its purge. That happens with snapshots of volumes. It also happens if a node has not run since its copy, so that `rsync` writes nothing there, and that node then leads: 2 of 2 runs, and not in one where a restored node led.

**Cause.** A restore is known by the signs of a copy in a folder. A snapshot has none, and nor has a folder that was left as it is. [An empty folder's node](empty-leader-trusted-a-backup.md) now doubts with the others, but an unchanged one did not.

**Fix.** The first voters to go on also doubt all deletions if some folder is a copy, and fewer than half of the voters are originals. A majority may then have decided what the restore has undone. That alone failed the tester's script: the unchanged node went on first and saw the restore, but only a node with a copied or empty folder acted on that. Now any does.

**A second cause.** The script still failed in 5 of 6 runs. The guess that the leader mattered was wrong: restored nodes led in some of them. [An `rsync` restore](rsync-restore-passed-for-a-restart.md) was known only by the file `member`, which was taken to be new after each start. It is new after the first orders, and a node votes before those. The script stops the nodes right after the undeletion, so some had changed only control's log, and passed for originals after the restore. Nine more runs noted which files had been put back. The four with at most one unchanged `member` among the four restored nodes held, and the five with two or more failed. Control's logs had been put back on all four nodes in every run.

**Its fix.** A folder is also a copy if a file of control's log has been put back since `member` was last written. Without "since", a node that no longer writes its log would be a copy at every start. A log that is written after the clock was set back does not count. No rule of control and no format has changed. The script then held in 15 of 15 runs, in 11 of which the unchanged node led.

**Not chosen.** Writing `member` before the first vote would change a folder that may yet be refused as another history's.

**Left.** A start writes the log anew, and notes in `member` that the folder is a copy only once a leader or its peers have recognised it. A node with an unchanged `member` that is stopped between the two passes for an original again. Snapshots are still [open](../../README.md#known-issues).

**Cost.** After a blackout in which most voters were restored, wiped or absent, and one at least was restored, deleted jobs stay until they are deleted again.

**Tests.** `any_disk_sees_a_restore_if_copies_may_have_undone_decisions` and `a_restore_that_leaves_folders_unchanged_doubts_a_deletion`, and `so_does_one_that_also_leaves_the_file_member_alone` for the second cause. `known_issue_a_restore_from_snapshots_trusts_a_deletion_that_was_undone` is expected to fail.
