# Removed nodes keep their seats

**Found by** a model tester of the rules for keeping saved data.

**Symptom.** Two of five machines died and were removed. After a restart the other three showed and saved nothing, and `status` advised to start the removed nodes. With one removed, reads stayed stale. Adding machines mended both (2 of 2 runs).

**Cause.** A removed node keeps its seat if no other machine can take it. The restarted holders count as serving, so no successor is planned.

**Fix.** The seat stays, for the next machine. But a restarted replica [says that it waits](restart-beside-two-dead-hangs-a-job.md), and if all the holders that it lacks are removed or given up, its group gets a successor. No group awaits a removed node, where that held only for those of running jobs.

**Cost.** On such a cluster a group is silent or stale for about 25 s after each restart of several nodes.

**Tests.** `the_holders_that_are_left_catch_up_after_a_restart_without_those_that_were_removed` and `test_removed_nodes_are_not_awaited_after_a_restart`.
