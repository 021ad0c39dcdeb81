# A replica that lacks the memory to salvage stops

**Found by** a reading of the [fix for passing lacks of memory](short-wait-stopped-a-group.md). It is open.

**How it shows.** Damage has taken one entry from all five logs, so each replica saves the later records anew. If a selection among them finds no memory for the live graph, the replica stops, though it had caught up.
Its node goes on, its log is intact, and it opens again once there is room. It must then catch up again.

**Cause.** Salvage passes the lack on as a stop.

**Why it is not fixed.** A replica that went on would answer as caught up without records that were saved. Waiting safely needs a state in which it keeps its standing and answers nothing, which was not tried.

**Tests.** `known_issue_a_replica_that_lacks_the_memory_to_salvage_stops`, and `a_salvage_that_lacked_the_memory_loses_nothing` (sim).
