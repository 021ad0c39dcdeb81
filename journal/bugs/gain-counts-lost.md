# The report's gain was lost or counted twice at a takeover

**Found by** a reading of the journal, and a tester who checked a record of requests. After a restart of the extractor `gain.saved` was 31, where the result removed 2,194. Once `redone` and `undone` summed to less than zero.

**Cause.** Each extractor counted only what it was offered, and the client added those counts up. So what a dead steward had chosen was missing, and unchosen diffs were counted by each successor again.

**Fix.** A steward adds the gain of the selection that it starts from, so its count covers the whole group, and the client takes the latest. What the result lacks of that is split into `undone` and `redone`.
Unchosen diffs that raise the cost on the whole count as nothing.

**Cost.** What a lost steward had evicted counts as `redone`. A successor counts the last 200,000 unchosen diffs only. `search_seconds`, `stages` and `workers` are still lost with a node.

**Test.** `gain_is_counted_once_and_no_part_of_it_is_negative`; every run of the simulated crowd compares a fresh steward's count with all that was saved.
