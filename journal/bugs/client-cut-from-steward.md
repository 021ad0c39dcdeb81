# A client that could not reach one node never closed that node's groups

**Found by** a tester of [the fix for closing](closed-before-extraction.md), which caused it. The cluster was whole, and the result was stale.

**Cause.** The client waited without limit for a silent steward that had had workers. The other replicas found it well, so no successor came.

**Fix.** It waits only as long as a takeover takes: 5 s, and more for a large graph or cluster. The other replicas then vouch for the saved diffs.

**Cost.** A link that is lost in those last seconds still makes the result stale.

**Test.** `only_time_with_a_steward_counts_for_late_workers` (job).
