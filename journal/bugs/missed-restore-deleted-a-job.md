# One or two foreign folders still deleted a live job

**Found by** the testers of the operator's tools and of the record, both models.

| How it showed | Cause |
|---|---|
| A machine is off during a restore from a rolling backup. When it boots, the job goes from all five disks. | Later copies hold the restarts of earlier ones, so the old folder contradicted only one node, and counted as a witness. |
| The same after an upgrade that was undone. | An earlier release's folders stopped counting once one marked folder contradicted them. |
| Two folders ran apart as a cluster of four. | They contradicted only two others. |

**Fix.** [A new rule](../whose-tombstone.md), and deleted groups are [set aside](../setting-aside.md). Those entries have the costs.
A node that drops foreign tombstones also drops that history's starts. By reading, its peers would otherwise copy them, and no longer contradict a second foreign folder.

**Tests.** `nor_does_it_if_the_copies_were_made_one_node_at_a_time`, and in the model `folders_that_miss_or_return_after_a_whole_restore_delete_nothing` and `folders_that_have_run_apart_delete_nothing`.
