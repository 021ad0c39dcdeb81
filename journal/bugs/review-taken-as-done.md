# A review counted as done when nothing showed that it was owed

**Found by** a tester of the fix for [a job's end without a review](end-without-review.md), twice, on groups with 120,000 diffs.

- Better rivals of early diffs were confirmed through a job's last 17 s. The result was final without 21 of the 34.
- A steward was paused for 62 s during a review. The best was then fresh at 20 `cx`, and became 0 after a restart, with no new diff.

**Cause.** Each of these took the lack of a sign for a finished review:

1. A review noted the diffs that it turned away only in the first of its two laps. One that began early and kept up turned later rivals away unnoticed.
2. A steward that found itself idle for a minute dropped its extractor, and with it the debt. Without an extractor it vouched for all that it had read.
3. By reading: a read did without the review unless the steward said that it was at one. A steward that had just started said nothing yet.
4. By reading: a read took a replica that was catching up for a sign that the search went on.

**Fix.** Every lap notes the new diffs that it turns away, and another follows. A steward does not rest while it has work, and one that is made to rest counts
its diffs as unread. A read does without the review only if the steward says that it has workers, or a replica has more diffs than any had at first.

**Cost.** A diff that is out of reach and comes in a job's last moments takes one more lap, and the result is stale if that does not fit.

**Tests.** `a_review_that_keeps_up_chooses_rivals_that_come_meanwhile`, `neither_a_pause_nor_a_rest_cancels_a_review_that_is_owed` and
`a_read_does_without_a_review_only_on_a_sign_of_search` (job).
