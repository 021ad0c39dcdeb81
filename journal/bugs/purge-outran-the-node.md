# A test's purge outran the node that was to hear of it

**Symptom.** `a_deletion_that_only_one_node_can_pass_on_does_not_stop_that_node` failed in one of seven runs: "never happened: the last node has heard of the purge". Control went on repairing the deleted job.

**Cause.** The test was wrong. A node that returns to a purged job has control hide that job again. The test purged it as soon as control said so, which can be before the node's next orders.
The node had then still never seen the job hidden, and rightly had it kept once more. I found this by reading, and did not force it.

**Fix.** The test also waits until the node itself hides the group. Its other checks are as they were.
