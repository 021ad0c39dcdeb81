# An interrupted client waited too long for a cluster that answered

**Found by** a tester of [the fix that caused it](ctrl-c-gave-up-on-a-sound-cluster.md), a model.

**How it showed.** Deleting a running job held its client for 9.5 s, where it had taken 1.7 s. With a round trip of 1.4 s, a client exited 13.9 s after Ctrl-C.

**Cause.** The longer wait did not look whether the job was deleted, and such a job can never be closed. It began anew for each step. And one step could use up the whole limit, with the report's round trips still to come.

**Fix.** A deleted job gets no longer wait. All steps share one limit of 9.5 s, of which only 7 s go to waiting beyond a step's estimate.

**Cost.** A cluster that needs from 7 to 9.5 s to close a small circuit leaves it stale.

**Tests.** `a_client_does_not_wait_to_close_a_job_that_is_deleted` and `the_steps_after_ctrl_c_share_one_limit`.
Both have a simulated clock. A first test timed a real client, and failed once in 17 runs, on an overloaded machine.
