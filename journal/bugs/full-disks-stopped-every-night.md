# Full disks stopped every later night

**Found by** the tester of the operator's tools, a model, who ran the nightly unit on small disks.

**Cause.** The unit had been taught to fetch a job with stale results before it deletes it. Nodes with full disks serve nothing until a job is deleted, so each waited for the other.

**Fix.** If a node is `full`, or a replica has stopped for lack of space, the unit deletes a job of which the night has written every result, though some are stale.

The first fix looked only for `full`. A second tester showed on real disks that a node with a stopped replica is `recovering`.
The second fix kept the job if any input had failed, so one file with a typing error still stopped every night. The unit now asks `status` which circuits the job has, and needs only their results.

**Cost.** What such a job had saved beyond its written results is not carried. If a result is missing, the job stays, and an operator must make room.

**Test.** `a_job_that_cannot_be_fetched_goes_only_if_disks_are_full_and_its_results_are_here`, in which a script stands in for the program.
