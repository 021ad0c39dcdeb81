# A job that was had back lacked diffs, and read fresh

**Found by** the tester of disks and deletions, a model.

**How it showed.** Diffs were saved and the job deleted with two nodes down. The other three were then replaced in turn. Once the job was back, 10 of its 15 diffs were gone, and `status --wait` passed.

**Cause.** A new disk copies nothing that is set aside, and then counts as the node's own. So five replicas had heard each other, and took that for all.

**Fix.** A new disk notes each deleted job that it has not copied, as an empty folder in `deleted`. If the job comes back, its replicas there say that their seats may have held more, as after a read error.
Three such keep the group stale, across restarts. That mark was [replaced later](restored-or-purged-job-was-fresh.md).

**Other ways.** Copying what is set aside would need running replicas of deleted groups, and would fill a new disk with what its operator has deleted. A record of the best at the deletion needs each group's majority, and a deletion must work without.

**Cost.** Such a job is stale even if the two old disks have everything. Diffs that only the three had are gone: a deleted job is not kept through replacements.

**Test.** `a_job_is_stale_if_three_disks_were_replaced_while_it_was_deleted`
