# A batch within the limits aborted every node

**Found by** a reading of the manual's limits.

**How it showed.** Five nodes under `ulimit -v 1000000`, and `generate --circuits 30 --gates 3M`: four aborted. Finished jobs kept their memory for five minutes, so several small ones did the same.

**Cause.** Nothing compared a circuit with the memory of the nodes that it was placed on. A worker took any tile, up to 2.5 million gates.

**Fix.**

- A founder claims an estimate on each node before the group is listed (`host/room.rs`). A node without room comes last in placement, and the circuit fails if it cannot do without one.
  A circuit that is to be cut first asks for its whole share, so that its first regions do not take the others' room in vain.
- Closed replicas sleep as soon as their room is wanted.
- Search grows a node by more than any estimate: 3 million gates took 730 MiB after a short search and 1,200 after a longer one. So a node also measures itself, and near its ceiling takes no new diffs.
- A worker tells the steward the largest tile that it has room for.
- Under a `ulimit`, mimalloc reserved a GiB before `main`, which left the system's allocator nothing, and kept each large block mapped. It now maps 32 MiB at a time there, and serves only small blocks.

**What failed.** Estimates alone, at 160 bytes a gate: nodes still aborted. So they did with the measurement, until the allocator was changed.

**Measured.** Five nodes and 3 to 5 million gates, for 80 to 150 s: none died under `-v 1000000`, `-d 1300000` or `-v 2097152`. They took 7 of 30, 14 of 31 and 30 of 31 circuits.
A control group's limit was not tried on real nodes.

**Cost.** One more small call to each node of a new group, in the same round trip. A batch that a short search would just have survived may now lose circuits. The protocol has two new calls.

**Left.** A node that was much smaller than its peers could [still be outgrown](small-node-outgrown.md). What a coordinator holds while it cuts a circuit anew is [looked at](refused-round-leaked-groups.md), but not claimed.

**Tests.** `a_node_refuses_new_circuits_that_it_lacks_the_memory_for_and_serves_those_that_it_has` and `a_circuit_that_the_nodes_lack_the_memory_for_fails_alone_and_finished_jobs_give_way` (regraft);
`a_node_near_its_ceiling_serves_what_is_saved_and_takes_no_search_until_it_has_room` and those of `host/room.rs` (node).
With admission and refusal taken out, the first and third fail, as do the two of `host/room.rs` that expect a refusal. The second lost a node, and was ended after 75 s.
