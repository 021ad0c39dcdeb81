# A steward whose review had no memory kept its office

**Found by** a tester of the rounds.

**How it showed.** A small node took over a region. Its extractor fitted and its review did not. The halted region was never reviewed, though six
nodes had room, and the job ended stale.

**Cause.** It answered probes with `Unreviewed`, which counts as serving.

**Fix.** It answers `Crowded`, with the bytes that the work takes, and so does a steward that has no room for an extractor. A replica takes over only
if its own node has that room, so none does when all are short. It waits a second first, and twice as long for each recent takeover.

**Cost.** One more answer in the protocol. The successor builds an extractor anew.

**Tests.** `probes_hear_that_a_review_lacks_memory_for_as_long_as_it_does`,
`a_steward_without_memory_gives_way_but_ever_later_if_takeovers_do_not_help`.
