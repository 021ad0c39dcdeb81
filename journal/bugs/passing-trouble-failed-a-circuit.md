# A passing lack of disk, descriptors or a large node failed a circuit for good

**Found by** model testers, on 0.4.0, and in a review of the code.

**How it showed.**

- A worker's disk ran out of inodes. The circuits that it owned ended `failed`, though all storing nodes were sound.
- After a blackout of 15 minutes the nodes came back with little room. The first owner's lack of it failed the circuit.
- A circuit that no member could hold failed at once, seconds before a large worker joined.

**Cause.** There were four rules, and each ended a circuit for good.

- An owner blamed its node only for an error with a number from the system. `tempfile` adds a path, which hides the number.
- Ten minutes past the deadline, an owner called every fault a failure: its own disk, its memory, or a store that did not answer.
- The planner failed a circuit that was larger than every member, and any that had no owner a week after its deadline.
- A circuit that outgrew its owner while it was lowered, routed or cut into pieces failed after at most three other nodes.

**Fix.** All four are gone. `hosting/troubles.rs` is the one judge of an owner's errors, and goes by their kinds. For trouble, the owner sends
`Decline` with the cause. Control keeps who has declined, tries up to eight other nodes at once, and any larger one. Then it pauses for a quarter of
the time that the trouble has lasted, or of the time that is left if that is less, and for at most 60 s. The cause is the circuit's holdup, so `status` shows it
and the job is postponed. A circuit that is larger than every member is held up at once, and `optimize` warns of it.

The ten minutes had also ended a circuit whose input was lost. That now fails once control says that the input's holders are given up, and the deadline has passed.

**What was weighed.** The node's trial of its disk could have reported its errors. But a disk with 3 MB left passes a small trial and fails a result, and
no trial knows what memory a circuit needs. Only a try shows that the trouble is gone.

**Cost.** `optimize` waits out `--time` for a circuit that fits no node, where it failed that at once. After long trouble, a mended node may wait 60 s for its next
try, and `wait` says `postponed` until that has finished. A circuit that never fits is tried once a minute until its job is deleted. Control has a new command.

**Tests.** `troubles.rs` (control); `an_owner_that_cannot_create_its_result_gives_way_to_another`,
`a_circuit_that_no_node_can_write_is_postponed_for_any_time_and_then_finished` and `a_circuit_whose_input_is_lost_fails_once_its_holders_are_given_up` (scripted);
`large_inputs_that_are_sent_side_by_side_wait_alone` and `a_circuit_that_the_nodes_lack_the_memory_for_waits_alone_and_finished_jobs_give_way` (regraft).

A first test moved the time on with `SkipTo` from a client, and hung. That moves the log's time but not the leader's, so it now has a real blackout.
