# A replaced node was sent the rule library for every circuit

**Found by** a tester of the store.

**How it showed.** A node with 300 small circuits, 1.6 MB of logs and one library of 188 kB was replaced, behind a link of 1 MB/s. It was sent 44 to over 170 MB,
and counted as a lost disk for as many seconds.

**Cause.** Each replica asked for the library by itself, and again while the answers were still queued.

**Fix.** Three of a node's replicas ask for one library at a time. The others look for it on the node's disk, and ask too once they have waited for 16 s.

**Cost.** If the peers of all three are away, the node's other groups get the library 16 s later.

**What failed.** A link that does not bring the library within 16 s is still asked for it by every group.

**Tests.** `crates/sim/tests/scenarios/libraries.rs`.
