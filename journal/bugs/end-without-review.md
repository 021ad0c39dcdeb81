# A result was final before its extractor's review

**Found by** a reading of the fix for [closing before extraction](closed-before-extraction.md). After a takeover, a better rival of a diff that was chosen earlier is out of the new extractor's reach until it reviews all diffs.
A job's end did not wait for that, and called the dearer result fresh.

**Cause.** A review began only after a second without workers, and the end asked only whether the diffs had been weighed. A read did wait, but not if the steward was silent.

**Fix.** A steward whose group has [halted](diff-saved-after-closing.md) reviews at once, and the group is closed only after that. The other replicas learn from their probes whether a review is owed. They pass that on,
and look again every 3 s until it is done, so a steward that dies first is replaced.

With only that, 3 of 4 faultless jobs on 2 million gates in one group ended stale: two diffs in 227,000 were out of reach, and the review took 3 s. So a review now begins
eight laps' time before the search ends, and keeps up with the last diffs. A long one does so even if it is not owed yet.

**Cost.** A result whose review does not fit into the job's last moments is stale, and a later `fetch` is fresh. Near the end, the steward of a large circuit holds two extractors. On an overloaded machine, 2 of 8 jobs on
2 million gates were stale with half of that head start, and 0 of 2 with all of it. Ctrl-C gives no warning, so it leaves such a circuit stale if a review is owed.

With that circuit, `store best` took 0.1 s while the job ran. After a killed client and a restart of all nodes, the first took its 10 s and was stale, the next was fresh in 0.7 s, and `fetch` was fresh in 16 s.

**Tests.** `a_jobs_end_waits_for_a_review`, `a_halted_steward_reviews_at_once_and_vouches_only_then`, `a_long_review_is_done_by_the_end_of_the_search`, `a_steward_that_dies_before_its_review_is_replaced` and
`a_quiet_group_whose_silent_steward_owes_a_review_is_waited_for` (job).
