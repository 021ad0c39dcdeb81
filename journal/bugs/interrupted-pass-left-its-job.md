# An interrupted pass left its job on the cluster

**Found by** a tester of the clients.

**How it showed.** After Ctrl-C in `RegraftPass(cluster=...)` the job stayed, and nothing named its ID.

**Cause.** The pass took the ID from the report, which an interrupted call does not return.

**Fix.** It takes the ID from `--job-list`, and deletes the job however the call ends.

**Cost.** If the cluster does not answer, the error comes only after the deletion has timed out.

**Test.** `test_an_interrupted_pass_leaves_no_job`.
