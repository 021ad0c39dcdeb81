# A round that did not fit left its first regions behind

**Found by** a tester of [admission by memory](node-memory-unbounded.md), which caused it.

**How it showed.** Five nodes under `ulimit -d` 1 GiB, and a million gates in eight regions. Six regions of the second round were founded and two refused. The six filled
the nodes, and after the job's end a circuit that fitted was refused. In other runs no region fitted, nodes held up to 810 MiB, and one died.

**Cause.** No round named those groups, so nothing closed them. Each coordinator in turn also gathered and cut the whole circuit, however full its node was.

**Fix.** A coordinator closes the groups of a round that it cannot finish, or that another has made first, and so do a move and a mending. Whatever is still open
[gives way when its job has ended](ended-job-held-memory.md). A node begins a round only while it has room for the whole circuit, and otherwise leaves it to the next coordinator or the client.

That room was only looked at, so cuts of several circuits, tiles and new groups could all take the same. A cut, a move and a mending now claim it (`Client::borrow`) until their result is in memory and measured.
A coordinator also asks the nodes for room before it begins. One guard, `Unlisted`, closes the groups, also when their founder is stopped or its round comes too late.

**Cost.** A round comes later, or not at all, where the coordinators' nodes are nearly full. A move claims its memory, but is never refused for lack of it.

**Tests.** `a_coordinator_halts_nothing_until_it_has_the_memory_for_the_cut`, `a_round_that_has_a_region_refused_closes_the_others` and `a_round_that_comes_too_late_closes_its_own_regions_and_no_others` (job);
`a_node_near_its_ceiling_serves_what_is_saved_and_takes_no_search_until_it_has_room` (node).
