# A batch that full disks kept out of the store exited 0

**Found by** a tester of the operator's tools.

**How it showed.** With three of five disks full, 100 circuits and `--time 15s` gave exit 0, no gain and no `fault`. With ample time the fault was that the cluster is too busy.

**Cause.** The founder of a group tries again for 30 s before it tells its error, so a shorter job had no symptom. The survey of the nodes asked only whether they can be reached.

**Fix.** The survey asks each node what a founder asks. A circuit that was never saved gets the nodes' refusals as its fault, if too few nodes are left for a group.

**Cost.** One more call to each node in a survey, which waits up to 1 s for a node that has not read the catalogue.

**Test.** `a_batch_that_full_disks_keep_out_of_the_store_names_them`, seen to fail.
