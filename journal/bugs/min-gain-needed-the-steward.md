# `--min-gain` never ended a circuit whose owner could not reach its steward

**Found by** a tester who cut that one link. A job that should end after 1 s was still running after 90 s, and would have used its 20 minutes.

**Cause.** Only the steward knows how long the workers have searched. The owner judged nothing without that tally. Neither was replaced, since each reached most of the group.

**Fix.** When it judges the gain, an owner asks the other replicas to fetch the tally of one that it cannot reach.

| Option | Why not |
|---|---|
| Move any owner that misses a replica of its regions | One storing node of nine with a partial cut would move a quarter of a night's circuits, by my estimate |
| Let the owner resign | It cannot tell a cut from a dead steward, so its successors might resign too |
| Ask the peers for every count | A replica out of reach is usually dead, and the count at a deadline would wait for it |

**Test.** `a_search_that_no_longer_pays_ends_though_its_owner_cannot_reach_its_steward`.
