# A diff that a cycle kept out was not tried again

**Found by** a reading of the steward, after [the last fix of reviews](review-lost-sequels.md).

**How it showed.** In a test, a saved diff closes a cycle, the steward rests, and a later diff breaks the cycle. The steward vouched for a best that lacked the first diff's gain. Without the rest it is chosen.

**Cause.** An extractor tries a refused diff again only if it holds it, and owed a review only if it had itself forgotten one and then changed the graph. That missed three cases:

- An extractor that starts after a rest is not given the unchosen diffs.
- One that outlives a review does not learn what the review refused.
- A diff that gains nothing changes no graph by itself, yet may break a cycle.

**Fix.** An extractor is told when there may be refused diffs that it does not hold: after a rest if any diff is unchosen, and after a review that refused one for a cycle or for its rotations. Any later diff then calls for a review.

**Cost.** More groups owe a review: one that has an unchosen diff and is searched again after a rest does. A worker's request alone calls for none.

**Tests.** The three in `steward/review/tests/cycles.rs` (job), all seen to fail.
