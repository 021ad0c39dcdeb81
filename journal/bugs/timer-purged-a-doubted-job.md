# A timer purged a job that no user wanted deleted

**Found by** a model that reviewed the design, and shown by a model tester. A recovery lost an `undelete`. `status` named the job, and a week later it was purged.

**Cause.** Control knew that the deletion was in doubt, but only the early purge asked. A node that came back after a purge also had its job hidden as if a user had asked. And a whole restore from a backup in which a job was deleted raised no doubt at all, though the job may have been undeleted since.

**Fix.** Only a requested deletion is ever purged, and its week begins with the request. A job that a node brings back is doubted. A leader that starts on a copied folder doubts every deletion.

**Cost.** Such a job takes its room until a user deletes it again.

**Tests.** `a_job_that_a_recovery_may_have_hidden_stays_until_a_user_deletes_it`, `a_purged_job_that_a_node_retains_stays_until_it_is_deleted_and_no_late_command_brings_it_back` and `a_whole_restore_names_and_keeps_a_job_that_was_undeleted_after_the_backup`.
