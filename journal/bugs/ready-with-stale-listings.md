# A node was `ready` while its listings were stale

**Cause.** A listing is stale for either of two reasons: the replica has gone on without a peer, or its group is a successor that has yet to hear a former holder. `status` gave a node its state by the first alone. `status --wait` knew both.

**Fix.** A node names such a group, from the same field by which it marks its listings, and is `stale` meanwhile.

**Cost.** None.

**Test.** `a_group_goes_on_without_its_majority_and_is_stale_until_that_returns`.
