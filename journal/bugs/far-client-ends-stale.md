# A short job ended stale because its client was far away

**Found by** a tester of the closing of jobs. With 60 ms between the client and the cluster, a job of 5 s ended stale with no fault.

**Cause.** Closing takes up to ten round trips, and had a fixed time. A steward also had a fixed 80 ms to answer.

**Fix.** The client times a majority of the catalogue while it opens the job, and keeps 15 such round trips back. A steward's time follows its last answer's.

**Cost.** One more round trip at the start. The search is shorter by those 15, and by 40% of `--time` at most.

**Test.** `a_short_job_ends_fresh_though_its_client_is_far_away`, through a delaying proxy.
