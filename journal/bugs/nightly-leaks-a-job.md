# The nightly unit never deleted the job of a killed client

**Found by** a tester of the operator's tools.

**How it showed.** After a night on which the client got SIGKILL, that job stayed on the cluster for good. So did one whose deletion failed once.

**Cause.** The unit knew a job only from `report.json`, which a killed client does not write and the next night replaces.

**Fix.** `optimize --job-list FILE` appends the job's ID to a file, and syncs it, before the cluster hears of the job. Each night the unit
deletes the jobs in that file that the cluster still has.

**Cost.** One more option, and a file that grows by a line a night.

**Test.** `the_nightly_unit_deletes_the_job_of_a_killed_client_and_no_other`.
