# A round that did not fit left its first regions behind

**Found by** a tester of [admission by memory](bug-node-memory-unbounded.md), which caused it.

**How it showed.** Five nodes under `ulimit -d` 1 GiB, and a million gates in eight regions. Six regions of the second round were founded and two refused. The six filled
the nodes, and after the job's end a circuit that fitted was refused. In other runs no region fitted, nodes held up to 810 MiB, and one died.

**Cause.** No round named those groups, so nothing closed them. Each coordinator in turn also gathered and cut the whole circuit, however full its node was.

**Fix.** A coordinator closes the groups of a round that it cannot finish, or that another has made first, and so do a move and a mending. Whatever is still open
[gives way when its job has ended](bug-ended-job-held-memory.md). A node begins a round only while it has room for the whole circuit, and otherwise leaves it to the next coordinator or the client.

**Cost.** A round comes later, or not at all, where the coordinators' nodes are nearly full.

**Tests.** `a_node_near_its_ceiling_serves_what_is_saved_and_takes_no_search_until_it_has_room` (node) covers the measure of room. The closing, and the coordinator's use of that measure, have no test.
