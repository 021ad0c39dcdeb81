# `optimize` advised to fetch a deleted job

**Found by** `a_job_that_is_deleted_ends_its_client_with_a_checked_result`, which fails only if the client has heard of gain before the deletion. No release had it.

**Symptom.** The fault of a deleted job's circuit went on to say how many gates had been reported. A warning said that `fetch` may get a better result.

**Cause.** A result that is worse than one that was shown gets that addition to its fault. The warning knows a deleted job by its exact fault.

**Fix.** The fault of a deleted job gets no addition. The exit code is 1 as before.

**Cost.** None.
