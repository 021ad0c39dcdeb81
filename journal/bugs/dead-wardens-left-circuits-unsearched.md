# Circuits whose wardens were all dead went unsearched

**Found by** the tester of the record, a model, from a note in [an earlier entry](dead-steward-never-missed.md). With one of 100 searching machines running,
28 and 30 of 100 tiny circuits had no search in 30 s.

**Cause.** A worker with a tile moves only to a circuit whose quote it has heard. Only a circuit's twelve wardens ask for that. Others find it by sampling, a few a second.

**Fix.** All other nodes that search share a thirteenth rank. A node with no nearer ward takes its turn after 7.5% of the circuit's time at the latest, or 30 s.

**A first version** gave that rank its turn after 30%. Another tester showed that a new job then waits a third of its time, where a tenth is promised.
On busy cores it also still left 18 of the 100 unsearched.

**Cost.** Every node then asks after a circuit that is still unsearched. They do so at a crowd's pace, so its steward hears about 100 questions a second at most.

**Test.** `every_searcher_looks_after_a_circuit_that_has_waited_for_a_twelfth_of_its_time`.

**Left.** A worker counts every node of the cluster file in a circuit's share of the time. With 99 of 100 dead, its first turns are therefore not brief: about 0.3 s each in place of 0.18 s, and up to 1.9 s.
On busy cores, up to 10 of the 100 circuits then get no turn. They have a fault, and the job exits with 1. Beside such a run, a cluster file with only the one worker left none.
`known_issue_first_turns_count_on_dead_nodes_to_share_a_batch` shows it.

**What failed.** A warden called those before it, and left out of the share those that were down. That begins only when a ward is overdue, so a third of the turns were still long.
Side by side on busy cores, it left 3 circuits unsearched, against 10 without it. A worker would have to know who runs before its first turn.
