# A final best is beaten after two restores beside an absent node

**Found by** a tester of the core.

**How it showed.** Two of five nodes were cut off, and a job ended fresh at 15,074 on the other three. Two of those were restored from copies made during the job, while the third
was down. Workers searched the job again, and once all were back `fetch` gave 14,208 as fresh. No graph is wrong, and no gain is lost.

**Cause.** Four replicas [go on without the fifth](four-of-five.md), which alone has the job's end, its halt and its closures. They save and show better selections, and name
them when the closure arrives.

**Still open.** The four cannot tell this from an ordinary restart. If they refused selections, no circuit would gain with one node down after a restart. If a confirmed closure
won, a best that has been reported would get worse, which is the graver fault. Calling such a circuit stale for ever needs a record of which selection was confirmed, through
every join of closures and every answer. None of these was built.

**Test.** `known_issue_a_final_best_is_beaten_while_its_last_closed_replica_is_away` (sim).
