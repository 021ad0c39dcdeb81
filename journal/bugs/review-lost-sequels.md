# A review lost the sequels of what it evicted

**Found by** a tester of reviews, in a group of 120,000 diffs. Late rivals of 20 frozen diffs came with sequels to 10 of those. The best was fresh at 20 `cx` where the diffs leave none.
It was the fifth find of its kind, after [these](review-freezes-too.md) [four](review-misses-families.md).

**Cause.** A review had the same bounded pool as the extractor that it was to correct. Each earlier fix chose another order for another lap, but no order keeps all
that belongs together within one window.

A property test showed a second cause. A review was owed only if a diff was turned away. But a forgotten loser may fit again once its rival is evicted, or may tip a
later conflict, and then nothing is turned away.

**Fix.** A review freezes and forgets nothing. A diff that leaves its pool goes to a shelf, which keeps its gain, who holds its gates and which gates it wants. It is read from the replica
again when an exchange or a component needs it. So a review makes exactly the choices of an extractor without a bound, in one lap, and the laps' bookkeeping is gone.
Any conflict that is weighed while some diff is frozen or forgotten now calls for a review.

**Cost.** A review keeps about 130 bytes for each diff, 4 for each gate that one makes, and 50 for each gate that an unchosen one consumes. Before, it kept 16 to 56 for each diff.
More groups owe a review, but none takes a second or third lap.

**What it does not do.** An extractor without a bound is itself exact only in components of up to 40 diffs, and spends bounded work on them.

**Not tried.** Ordering the diffs by connected family is simpler, but a real search is one family.

**Tests.** `what_a_steward_vouches_for_is_as_cheap_as_if_it_held_all_diffs_at_once` (job) draws 500 histories of rivals, children and sequels, with takeovers, rests and small pools. It fails
without either half of the fix. Also `a_sequel_of_a_diff_with_a_late_rival_is_chosen` (job), and `a_shelf_gives_the_choices_of_a_pool_without_bound` (extract), which has cycles and placeholders.
