# `status` compared readings of different times

**Found by** the tester who checked the record of requests, a model.

**How it showed.** With most machines silent, 38 of 173 runs said that a sound job had lost its result, and advised deleting it. While jobs were deleted twice a second,
all nodes were `recovering`, and `--wait` failed.

**Cause.** The catalogue was read side by side with the nodes' samples. Read later, it had a result that the samples lacked. Read earlier, it had groups that were since deleted.

**Fix.** The catalogue is read before the last samples, and again after them. Nodes answer only for what the first reading says and the second has not deleted.

**Cost.** One more read of the catalogue. All last samples wait for the slowest first one, so rates are over a longer time while a node is silent.

**Left.** `store create` leaves no note that its input was saved. So an unfinished one is called a loss after three replacements, and a finished one whose five disks go back to
before it is not. Notes before and after the input would settle both, but workers take a job with any note for one that ends.

**Tests.** `nodes_stay_ready_while_jobs_are_deleted`, `a_job_that_ends_while_status_waits_for_silent_nodes_has_lost_nothing`.
