# A refused folder that had never voted was given control's log

**Cause.** A copied folder asks the voters that it once knew, in case it has [run apart](../running-apart.md). One with no log did so too, passed the gate as an empty disk, and fetched theirs. That raced with the leader's refusal, and won in three starts of six.

**Fix.** Only a copy that has a log asks them.

**Cost.** None.

**Test.** `a_copy_without_a_log_fetches_none_unasked`, and `so_is_that_of_a_node_that_has_never_voted_until_it_is_readmitted`.
