# A dropped copy kept restarted nodes from being ready

**Found by** a model tester of the rule for short disks, before any release had it.

**Symptom.** Once a short disk had dropped a deleted job, a restart made `status --wait` fail until the purge.

**Cause.** A replica that restarts catches up from three that have, or from all four. A holder that has dropped its copy never answers.

**Fix.** In a hidden group with a seat that is behind, a replica that has all that its peers show does not keep its node from being ready. Control still counts the group as short while a copy can be made.

**Cost.** None.

**Test.** `nodes_that_restart_are_ready_though_a_short_disk_has_dropped_a_deleted_job`.
