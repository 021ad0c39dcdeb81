# A refused folder was changed, now and then

**How it showed.** `so_is_a_copy_that_has_run_apart...` failed once on a busy machine, and not in 50 further runs.

**Wrong guess:** that the node had tired of waiting for control. That copy has other keys, so it is refused before it asks anyone.

**Cause.** The test deletes a job in the copy, and kills it at once. A kill in the midst of the removal leaves `groups/ID.removed`. Opening a data folder swept those away, before any check of its history.

Two more ways were found by reading, and those did rest on time:

- A folder without a log kept voters away for 4 s, so that a leader could refuse it first. But five voters have no leader until the fifth answers, so it always took their log.
- Two copies that agreed with each other opened their replicas against the word of two originals, if the fifth node was 4 s late.

**Fix.** The sweep runs when the replicas are opened. A folder without a log takes one only once some voter has what it last followed, and is refused if all others lack that. A copy does not count the peers that contradict it.

**Cost.** While a voter is silent and the rest lack its last decision, such a folder has no vote, and control may wait for `cluster recover`.

**Test.** That test now leaves such a rest, and failed on the first run with it. So did `so_is_one_without_a_log_that_the_other_voters_wait_for`.
