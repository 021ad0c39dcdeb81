# Ctrl-C gave up on a cluster that was still answering

**Found by** `a_replica_that_was_paused_as_a_job_began_counts_for_it`, which ended stale in 1 of 42 runs, on overloaded cores. The test was then loosened. It is strict again.

**A wrong guess** was the blackout. 200 more runs of the test held, and in 32 of a script with the same faults the client needed 0.03 to 0.27 s after the signal. With sixteen such clusters on one core, it needed
up to 6.6 s, and 3 of 16 ended stale. The first failure left no log that could prove the same cause.

**Cause.** After a signal, closing a small circuit had 1.5 s, and so had its record. That is less than a busy machine may need, and less than a takeover from a silent steward.

**Fix.** Each step goes on for as long as the client reaches a majority of the catalogue and of the circuit's groups, up to the 9.5 s that the largest circuit already had. That was [too long](interrupted-client-waited-too-long.md).

**Cost.** A cluster that answers and cannot close, as with full disks, holds an interrupted client for up to 8 s more.

**Test.** `an_interrupted_job_waits_for_a_takeover_while_a_majority_answers`.
