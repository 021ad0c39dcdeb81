# A large circuit or batch ended stale with no fault

**Found by** a tester of the fix for [a job's end without a review](end-without-review.md), at Ctrl-C on 2 million gates, 4 times in 4. With
[reviews that are really done](review-taken-as-done.md), 2 of 2 such jobs in one group were also stale at their deadline, on an overloaded machine.
So were 508 and 672 of a batch of 800 circuits, against 198 and 291 before groups were [halted](diff-saved-after-closing.md).
A tester of the workers saw 9 of 30 healthy jobs of 15 or 20 s on 750,000 gates end stale.

**Cause.** An ordinary search of that size leaves a few diffs out of its extractor's reach, so a review is owed, and one lap takes 2 to 4 s.

1. Ctrl-C gave the closing 1.5 s, whatever the size.
2. No time was kept for the lap that a job's last diffs may call for.
3. A review that was cheaper, even by 8 `cx`, was selected from the bare root. The replicas and the client then checked all of the chosen diffs again.
4. A halt is one more save for each group, and no time was kept for it.

**Fix.** Ctrl-C waits for up to two laps more, and the timetable keeps back one, both by the size of the largest group. A review's outcome is saved as one change to the last selection.
Both also allow 6 ms for each group. Then 0 of 1,600 such circuits were stale, and 0 of 3 such jobs at their deadline, at a load of 90 to 180 on 32 cores.
Of 51 jobs on 750,000 gates one was stale, whose steward stood still for a second during its last lap. Without the fix 3 of 11 were.

A lap for every late diff that a review turns away was tried, and never ended: workers build on the first extractor's choices, so the review misses a few of their diffs in each lap.
A third lap therefore waits until the circuit is quiet. Leaving it out when the first extractor was no dearer [lost gain](review-misses-families.md).
By reading, Ctrl-C also gave up at once on a round that the client was still checking. That now gets the same time as the closing.

**Cost.** On a cluster, the search is shorter by 2.5 s for each million gates of the largest group, and by a tenth at most. That of a batch is shorter by up to 3 s or 15%:
at `--time 20s` the 800 circuits kept 5% and 12% more `cx` than before the halt.
Ctrl-C takes as long as the review, or up to 8 s more than before if a steward is away.
On two cores, 750,000 gates kept about 7% more `cx` at `--time 15s`.
A review keeps 16 bytes more for each diff. One that takes longer than its share still leaves the result stale.

**Tests.** `a_reviews_outcome_is_one_change_to_the_last_selection`, `many_groups_have_time_to_be_closed` and `a_large_group_has_time_for_a_lap_of_its_review_after_its_last_diffs` (job).
`ctrl_c_waits_for_the_review_of_a_large_group_but_not_for_ever` (job) has the wait at Ctrl-C, in simulated time.
