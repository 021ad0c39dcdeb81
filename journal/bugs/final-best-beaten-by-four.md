# A final best is beaten after two restores beside an absent node

**Found by** a tester of the core.

**How it showed.** Two of five nodes were cut off, and a job ended fresh at 15,074 on the other three. Two of those were restored from copies made during the job, while the third
was down. Workers searched the job again, and once all were back `fetch` gave 14,208 as fresh. No graph is wrong, and no gain is lost.

**Cause.** Four replicas [go on without the fifth](../four-of-five.md), which alone has the job's end, its halt and its closures. They save and show better selections, and name
them when the closure arrives.

**Not fixed in the store.** The four cannot tell this from an ordinary restart. If they refused selections, no circuit would gain with one node down after a restart. If a confirmed closure
won, a best that has been reported would get worse, which is the graver fault. Calling such a circuit stale for ever needs a record of which selection was confirmed, through
every join of closures and every answer. None of these was built in full.

**What was tried.** A replica refused selections unless it knew of three that had caught up. The test still showed the bug: the two that were cut off have never restarted, and the last
that they heard of the absent one is that it had caught up. The rule would have to be that a selection counts only on three caught-up disks, kept in every log. Four would then show
no gain at all until the fifth is back.

**Why no fix keeps every promise.** The disks and messages of the four are those of a run in which the job never ended, two nodes restarted and the fifth died. There they must confirm
a diff, so they confirm it here. Once the fifth is back, a fresh best that has its gain beats the final result, and one that lacks it ignores a confirmed diff. If they have shown the
gain, even a stale answer either beats that result or goes back. Only a fifth that is waited for avoids this, or a result that is final on four disks, and each gives up
going on with nodes down.

**What it says now.** A replica keeps the worst best that a confirmed closure names. Once it holds or has shown a better one, its answers count towards no fresh read. A reader
does the same if its result beats a confirmed closure in any answer. That left the better circuit as the answer, stale for good. It costs one rank in each mark.

**Fix.** The catalogue now has a [record of each final result](../final-means-recorded.md). While the holder is away, reads are stale and may be better. Once it is back, they give the final result, as fresh.
So a confirmed diff is left out, and a fresh answer can be worse than a stale one. That was judged less grave than a final result that changes.

**Tests.** `a_final_result_is_given_again_once_its_last_holder_is_back` (cluster), which replaces an expected failure in the simulator, since that has no catalogue; `a_final_best_that_is_beaten_while_its_last_closed_replica_is_away_reads_stale` (sim).
