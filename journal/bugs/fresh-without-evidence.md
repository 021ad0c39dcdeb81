# A beaten answer was called fresh

**Found by** testers of jobs, of the clients' record and of the operator's tools. Without the catalogue's majority, `fetch`, `store best` and `store export`
gave the bare input (20,595) as `stale: false` after `optimize` had reported 10,486. So did `ID@NODES` for a cut circuit, or with nodes
left out. `store best --every` missed a move, and fell back to the bare input when the job was deleted.

**Cause.** Each command decided freshness for itself, and dropped the error of a read that it could do without.

**Fix.** `Freshness` (`job/src/regions/best.rs`) can be made only from a read of the catalogue and of every group that the circuit has had.
`BestReader` does both for each line of a watch, keeps the rounds that a tombstone takes away, and asks a replica for the group's true seats.
The catalogue is read from a cursor for each replica, so a repeated read costs only what is new.

**Cost.** One read of the catalogue for each answer. Without its majority every answer about a job's circuit is stale, and waits 3 s
longer, or 1 s for each line of a watch.

**Tests.** In `tests/cluster/freshness.rs`: `nothing_is_fresh_without_the_catalogue_and_all_is_once_that_is_back`,
`a_list_that_leaves_nodes_out_makes_no_majority_of_the_rest` and `a_watch_on_a_cut_circuit_keeps_its_best_when_the_job_is_deleted`.
The simulation of rounds compares a watch with a new reader after every step.
