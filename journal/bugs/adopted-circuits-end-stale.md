# The running circuits of an adopted job end stale

**Found by** a model developer of [adoption](../adoption.md).

**Symptom.** Control is recovered from a log that lacks a running job. The job comes back, but its circuits are not searched further, and never become final.

**Cause.** Their rounds and reports were in the lost log. Adoption gives them the ending `Forgotten`, and `fetch` goes by what the replicas have.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_the_running_circuit_of_a_job_that_control_has_lost_ends_stale`, which is expected to fail.
