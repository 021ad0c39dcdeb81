# Workers stayed with a steward that was cut off from its group

**Found by** a tester of the core. The extractor's node lost its links to the other replicas, or only its outgoing ones, while workers still reached it. They searched its frozen
graph for the rest of the job, and removed 75 to 90% of what they did with that node dead. In a batch, some circuits gained nothing.

**Cause.** A steward heard of a takeover only from its own replica, and workers looked for another only after a silence. If its own node's worker held the first pass,
no diff was saved, so no other replica had reason to probe.

**Fix.** A steward with workers calls the roll of its group once a second (`job/src/stewards/roll_call.rs`), and resigns if that finds a later term. While its node cannot
reach a majority, its quotes say so and it fails every probe. A worker or client that gets such a quote complains to the other replicas, and goes to the successor.

**What lost.** Stepping down at once would leave the workers on a minority's side without tiles.

**Cost.** Four small calls a second for each group that is being searched. A steward that was cut off may be replaced just after its links return.

**Test.** `workers_leave_an_extractor_that_is_cut_off_from_its_peers` (regraft).
