# `fetch` beat a result that `optimize` had called fresh

**Found by** testers of jobs and of the clients' record. It took only Ctrl-C (6,270, then 6,097), or a cut circuit that was called
`exhausted` before its last round (12, then 9). So did a paused worker, a silent extractor, a round that ended in a partition (18,358, then 14,126)
and a round that the client had not heard of. Without a cluster, results were marked stale though nothing could be fetched.

**Cause.** The client read the best once the steward seemed idle, and nothing kept anyone from saving a better one afterwards. It looked at
earlier rounds only after a move of its own.

**Fix.** The client makes a result [final](../../docs/guarantees.md#fresh-and-final). A closure (`store/src/closure.rs`) ends a group's selections, and
`Ended` with `Founded` ends a circuit's rounds. A cut circuit is exhausted only in its last round. A coordinator carries a region whose majority
is away, so what that saves meanwhile stays in the circuit. A result that no group holds is never stale.

**What lost.** Refusing selections at closed replicas is not enough: a paused extractor's own replica holds one already, and passes it on when it
wakes. Waiting for all five would make every result stale with one machine down. A verdict in the catalogue alone would take back what a watch had
seen just before it. So a selection counts only if a majority held it before they held the closure, which any three can vouch for.

**Cost.** One more save and two reads for each group, and a save and a read of the catalogue, within `--time`. The last diffs have half of the
time that they had, which [at first lost saved gain](closed-before-extraction.md). Ctrl-C may take 1.5 s longer, and a circuit that ends early
waits up to 15 s for a majority. A result is stale without the catalogue's majority. Closures
are notes and the announcements are new variants, so no stored format changes; a group that has no closure is open.

**Tests.** `scenarios/closing.rs` (sim); `whatever_coordinators_do_the_best_never_gets_worse_and_has_a_proof` (job), in which workers and
coordinators go on after the result; `a_job_with_no_fault_ends_fresh_and_its_group_takes_no_further_selection` (regraft).
