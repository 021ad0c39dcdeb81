# The best depended on when the extractor began

**Found by** a tester of the store.

**How it showed.** Save a diff, restart the nodes or wait 65 s, and save a better diff that overlaps it. The second was never chosen, and the
best was marked fresh. Saved one after the other, it won at once. A gain at the end of over 1,024 diffs without gain was not chosen either.

**Cause.** A new extractor starts from the graph of the best selection, and cannot evict what that holds. The same goes for old diffs that
a running extractor freezes to bound its memory.

**Fix.** When an extractor has turned a diff away as out of reach, and the circuit has had no diff and no worker for a second, the steward weighs all saved
diffs again from the bare root. If that is cheaper it goes on with that extractor, whose selections fork from the root. A diff may bring 4,096 unchosen ancestors.

**Cost.** One more read of the group's diffs, and a second graph in memory while it lasts. It gives way to any worker, and a closed group has none.

**What was weighed.** Starting every extractor from the root would make a takeover of a large circuit take far longer than 5 s.

**Limit.** The cheapest compatible set is NP-hard to find. Large conflicts are searched locally, and longer chains without gain are still left.

**Tests.** `a_better_rival_of_a_chosen_diff_wins_after_a_restart` in `crates/regraft/tests/cluster/extraction.rs`, and
`a_gain_at_the_end_of_a_long_chain_without_gain_is_taken` in `crates/extract`.
