# One short disk purged deleted jobs from every disk

**Found by** a model that reviewed the design, and shown by a model tester. One disk of five lacked inodes for five seconds, and three deleted jobs could no longer be had back.

**Cause.** It was [by design](../hidden-jobs.md): any holder could have a deleted job purged.

**Fix.** A short holder drops only its own logs, after three others have shown that they have all of each. It gets them back when they fit. Control purges early only when most holders are short at once, and names them. [The rule](../only-a-request-destroys.md) has the options and the cost.

**Tests.** `a_deleted_job_is_purged_early_only_once_most_holders_are_short_and_they_are_named` and the two after it, and on real disks `a_disk_that_runs_short_drops_only_its_own_copy_until_it_has_room`.
