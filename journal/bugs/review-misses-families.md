# A review missed gain that takes a diff and its child

**Found by** a tester of the [latest changes to reviews](no-time-for-a-review.md), in groups with 120,000 diffs.

1. Rivals of 20 frozen diffs came, and after the second lap, sequels to 10 of those. The result was final at 220 `cx` where the diffs leave 200.
2. A late rival that wins only together with its child was never chosen: 30 gates where the diffs leave 20.
3. As in the first, but the sequels came before the review.
4. Of 3,000 plain rivals that came just as the first diffs were being frozen, about 200 were never chosen.

**Cause.** In the first, a third lap was left out because the first extractor was no dearer. Whole costs hide that each has a part which the other lacks. In the second, a lap weighed the rival early,
but not its child. In the fourth, the rivals that the second lap weighed early filled its pool, so that it turned away others which the first had reached.

**Fix.** A lap that is owed is always taken. A diff that was turned away is also weighed right after its parents. One that has evicted another is weighed early too, if there is a next lap.

**Cost.** Most large circuits take a lap after the halt, for which time is kept.

The third was left open, and the laps were [later replaced](review-lost-sequels.md).

**Tests.** `a_sequel_that_comes_during_a_review_is_chosen`, `a_late_rival_that_wins_only_with_its_child_is_chosen`,
`rivals_that_come_as_the_first_diffs_are_being_frozen_are_all_chosen` and `a_sequel_of_a_diff_with_a_late_rival_is_chosen` (job).
