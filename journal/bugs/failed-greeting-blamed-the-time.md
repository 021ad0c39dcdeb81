# `optimize` blamed `--time` when the cluster failed as a job began

**Found by** seed 2646 of the cluster's simulation.

**How it showed.** Bad links kept a job from starting for half of its time, and a partition followed. `optimize` ended with "--time ran out before the job began".

**Cause.** A job with an ID begins with two requests, each with its own patience. If the first was slow, the deadline cut the second off, and gave its own words.

**Fix.** That step waits for nothing but the cluster. So a cut names the cluster, unless too little time was left when the step began.

**A first test** waited for a witness to see the job, and so always struck after the second request. This one tries each tenth of a second on far machines.

**Test.** `a_cluster_that_fails_twice_as_a_job_begins_is_blamed_and_not_the_time` (scripted). Seed 2646 draws other faults by now.
