# Each call of a pass left a job on the cluster

**Found by** a tester of the clients.

**How it showed.** Three calls with `cluster=` left three jobs, all of a `circuit.qasm`, and the caller had no ID to delete them by.

**Cause.** The pass dropped the report's `job`.

**Fix.** A pass deletes its job once it has the result, or the report of a failure. If it cannot, it warns with the ID.

**Cost.** One more command for each call. **Left:** a pass that is interrupted or killed leaves its job, as `optimize` does.

**Test.** `test_both_passes_run_on_a_cluster_and_leave_no_job`, in `python/tests/test_api.py`.
