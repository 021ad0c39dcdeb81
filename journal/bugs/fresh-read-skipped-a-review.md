# A fresh read lacked old gain for as long as other diffs arrived

**Found by** a tester, a model, with `store save` and no fault.

**How it showed.** One client saved unrelated diffs, 100 a second. Reads up to 20 s after other diffs were confirmed said `stale: false`, and had none of their gain.
It took a restart, a minute of rest, or 100,000 diffs before them.

**Cause.** The extractor had turned those diffs away and owed a review, which waited for a second without diffs. A reader took any growth of the group, or any worker, as leave to
do without it. A steward could also vouch only for all of its diffs or for none, so a reader that had waited would have waited for ever.

**Fix.** A read always needs the steward's word that no review of its diffs is owed. It asks for that review, which then runs though diffs come and workers search. The steward
vouches for the diffs that it had when it was last in no doubt, once a selection with their gain is saved. If the review wins in mid-search, workers claim their tiles as after a takeover.

**Cost.** A read of a group that owes a review waits for it, about 20 µs a diff, and is stale if `--timeout` is shorter or the node lacks the memory. The review is then kept up for a minute, so a watch
pays once. A read of a quiet group no longer waits for its second of quiet. A reader that reaches a majority but not the steward cannot ask, and is stale while a review is owed.

**Tests.** `a_reader_gets_a_review_though_diffs_come_in_every_turn_and_workers_search`, `other_diffs_that_arrive_do_not_excuse_a_review`, and `test_a_fresh_read_has_all_gain_while_other_diffs_arrive` on real nodes.
