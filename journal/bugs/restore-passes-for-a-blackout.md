# A whole restore passes for a blackout

**Found by** model testers of restores.

**Symptom.** A job is deleted, the cluster is backed up, and the job is undeleted. After a whole restore the deletion is trusted, `status` does not name the job, and it waits for its purge. That happens with snapshots of volumes. It also happens if a node has not run since its copy, so that `rsync` writes nothing there, and that node then leads: 2 of 2 runs, and not in one where a restored node led.

**Cause.** A restore is known by the signs of a copy in a folder. A snapshot has none, and nor has a folder that was left as it is. [An empty folder's node](empty-leader-trusted-a-backup.md) now doubts with the others, but an unchanged one did not.

**Fix.** The first voters to go on also doubt all deletions if some folder is a copy, and fewer than half of the voters are originals. A majority may then have decided what the restore has undone. That alone failed the tester's script: the unchanged node went on first and saw the restore, but only a node with a copied or empty folder acted on that. Now any does. Snapshots are still [open](../../README.md#known-issues).

**Cost.** After a blackout in which most voters were restored, wiped or absent, and one at least was restored, deleted jobs stay until they are deleted again.

**Tests.** `any_disk_sees_a_restore_if_copies_may_have_undone_decisions` and `a_restore_that_leaves_folders_unchanged_doubts_a_deletion`. `known_issue_a_restore_from_snapshots_trusts_a_deletion_that_was_undone` is expected to fail.
