# A node that lacked the memory for its replicas died, and again at each start

**Found by** a reading of the [fix for nodes' memory](node-memory-unbounded.md). A tester of the night then showed it with equal nodes and a plain restart.

**How it showed.** A node that was smaller than its peers copied what they took until it aborted. And under `ulimit -d` 1024 MiB, a node with sixteen finished jobs of 700,000 gates aborted at every start, since it read all sixteen at once.

**Cause.** Only a founder's claim was compared with a node's memory. Starts, copies, wakes and takeovers asked nothing. Nor did a node that was down or slow when the group was placed, and a full node is slow, since it first tries to make room.

**Fix.**

- A replica asks its node before it decodes a circuit, builds its live graph or an extractor, and for each MiB of log that it reads (`store/src/memory.rs`). The node adds that to what is resident and what others have just asked for.
  If it would pass fifteen sixteenths of the ceiling, the replica stops with its log intact, finished ones sleep, and it opens again once it fits (`host/holding.rs`).
- At that mark a replica leaves out its peers' diffs, as if they were lost on the way, and is not ready until it has room. Selections still pass, so that equal nodes can end a job.
- A node that holds something back counts as down for a new group that it cannot take. Otherwise it would fail every new circuit of five machines, which a dead node does not.
- While replicas are still being read after a start, or wait for memory, workers size their tiles by an eighth of what is free. A first pass that had been sized by all of it aborted a node of 600 MiB.
- A founder waits 3 s more for the claim of a node that has answered its greeting.

**What lost.** Judging by the claims' estimate of 240 bytes a gate. A replica alone takes 48, so jobs that open today would have been refused for good.
Placing groups on full nodes before dead ones: that would push them past the mark and cost their other circuits a replica. A dead node that returns now holds back what does not fit.

**Cost.** A replica that would just have fitted in the last sixteenth waits. After a wait it must catch up, as after any start.

**Tests.** `a_node_that_is_smaller_than_its_peers_holds_back_what_does_not_fit_and_stays_up` (regraft), and those of `host/tests/holding.rs` (node).
