# `status` advised to start a refused node, and to delete the job that only it held

**How it showed.** A whole restore of five nodes missed one, which was then refused. `status` said to start it, and it exited again. After `cluster recover`, it said to fetch the newest job and delete it if no node was away. Only the refused folder had that job.

**Cause.** A refused node exits, and so looked like any that is down. And the advice on a loss took a deletion for harmless, though it also takes what returns later.

**Fix.** The node tells the voters before it exits. They say so to `status` until it has joined again. `status` then names the folder, says to keep it, and gives the steps that take its jobs in.
No line advises a deletion any more. A loss names the nodes that are away or refused, and otherwise says to keep the job while any other folder may have the rest.

**Not taken.** The voters could note a foreign log in their own surveys. That misses each node that the leader refuses, and each that has no log.

**Cost.** A silent voter delays the exit by up to 3 s. Voters that restart forget the refusal, so `status` then says once more to start the node, which changes nothing in its folder.

**Test.** `a_job_that_only_a_refused_folder_holds_is_had_back_by_the_advice_of_status`, and `status_advises_to_delete_no_job_whose_rest_may_be_in_another_folder`.
