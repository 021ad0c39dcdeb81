# The diffs of a round that a recovery had lost counted in no result

**Found by** a model developer, with a model tester's script. After `cluster recover` the result was final, unmarked, and worse than a best that had been shown.

**Cause.** Only control's log said which groups made up a round.

**Fix and cost.** See [the decision](../reinstated-rounds.md).

**Tests.** `recoveries` in the simulation's scripted tests, and `a_round_that_a_recovery_has_lost_is_reinstated_with_the_groups_that_it_has_lost_too`.
