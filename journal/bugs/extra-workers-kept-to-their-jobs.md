# A fifth new job waited for the first four to end

**Found by** a reading of the code against the promise that a new job gets a worker within a tenth of its time.

**How it showed.** The only worker of a node of 1,600 MiB was in a first pass of a million gates, and seven jobs of 12 s began. Four had a worker after 0.8 s, two after 5.4 and 10.6 s, and one failed unsearched.

**Cause.** Such a node has four extra workers, and each kept to its own job.

**Fix.** A job that finds no seat shares the extra workers of the others. It calls one away, and is the first that any asks. In the same run all seven had a worker within 1.0 s.

**What lost.** Handing the seat over would leave its first job with no worker. More seats [aborted the node](reliefs-aborted-a-node.md).

**Cost.** The first four jobs have less search.

**Still open.** A job waits while every extra worker is in a first pass too. There is no memory for another tile, and a pass that is cut short is mostly lost.

**Tests.** `a_fifth_new_job_calls_an_extra_worker_away_and_is_the_first_that_it_asks` and `known_issue_a_fifth_new_job_waits_for_first_passes_on_a_node_short_of_memory` (worker).
