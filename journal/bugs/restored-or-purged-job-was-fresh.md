# A job that was had back after restores or purges lacked diffs, and read fresh

**Found by** the tester of the operator's tools, a model.

**How it showed.** While a job was deleted, its nodes were restored two at a time, or three purged it. It came back without 10 of its 15 diffs, as fresh, and `status --wait` passed.

**Cause.** Only [an empty disk](undeleted-job-was-older-and-fresh.md) noted that it had not copied a deleted group, and that note was purged with the rest.

**Fix.** A replica that comes back doubts its disk unless its folder is there and is known to be whole. That is known if it had caught up at the deletion, or if the node's seat in the catalogue
shows that it has started on its original disk. The deletion is noted in the file `inputs`, which no purge touches. The group is listed there too, so one that comes back empty everywhere is called lost.
A job that `a729cc34` had deleted once came back empty while `status --wait` passed. Two tries on the code before this fix did not repeat that.

**A wrong first version** doubted every replica that had not caught up, so two nodes that had merely been down counted as lost disks. `a_job_is_stale_if_three_disks_were_replaced_while_it_was_deleted` caught it.

**Left.** The diffs are still gone, since a deleted group is not copied. To copy it, its replicas must run on unseen for their week, and be read at each start. A tombstone has no date, so each new disk would begin another week,
and a node that has purged for room would copy the group again. That needs a new kind of deletion, with a date and a second step, and was not built.

**Cost.** Up to 32 bytes for each deleted group. A node outside the catalogue that learns of a deletion as it starts is always doubted, so a job can be back whole and stay stale.

**Tests.** `a_job_is_stale_if_three_disks_were_restored_while_it_was_deleted`, `a_job_is_stale_if_three_disks_have_purged_it`, `a_job_is_called_lost_if_all_disks_have_purged_it`, `known_issue_a_deleted_job_is_not_copied_to_replaced_disks`
