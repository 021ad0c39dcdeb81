# After a recovery, a circuit with a final result counted as never sent

**Found by** the tester of the operator's tools, a model.

**How it showed.** The surviving log had a job, and lacked one of its uploads. `jobs` said `failed`, and `wait` exited with 1, while `fetch` gave the final result.

**Cause.** Control fails a circuit that has no input by the deadline, and an adoption filled in only forgotten circuits. `fetch` puts the notes beside the results first, and the other two commands did not read them.

**Fix.** An adoption that brings a result replaces the failure of a circuit with no input. It comes only after the job has ended, so `wait` and `jobs JOB` read the notes too if control reports a failure.
Entries that 0.4.0 wrote keep their old effect.

**Not chosen.** To end such a circuit as forgotten after any recovery. `wait` would then pass for an input that was truly never sent.

**What is left.** A circuit whose upload control has lost, and which had no result yet, still fails unless its job is submitted again in time.

**Cost.** `wait` and `jobs JOB` read the notes of a job that has a failed circuit, for at most the client's patience.

**Tests.** `a_circuit_whose_upload_control_has_lost_keeps_its_result`, and `a_result_that_is_found_replaces_the_failure_of_a_circuit_whose_upload_was_lost`.
