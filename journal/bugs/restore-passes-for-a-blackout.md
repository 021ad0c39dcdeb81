# A whole restore passes for a blackout

**Found by** model testers of restores.

**Symptom.** A job is deleted, the cluster is backed up, and the job is undeleted. After a whole restore the deletion is trusted, `status` does not name the job, and it waits for its purge. That happens with snapshots of volumes. It also happens if a node has not run since its copy, so that `rsync` writes nothing there, and that node then leads: 2 of 2 runs, and not in one where a restored node led.

**Cause.** A restore is known by the signs of a copy in a folder. A snapshot has none, and nor has a folder that was left as it is. [An empty folder's node](empty-leader-trusted-a-backup.md) now doubts with the others, but by reading an unchanged one does not.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_a_restore_from_snapshots_trusts_a_deletion_that_was_undone` and `known_issue_a_restore_that_leaves_folders_unchanged_trusts_a_deletion`, which are expected to fail.
