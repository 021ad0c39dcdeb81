# A node with many threads on a slow link got no first pass

**Found by** a tester of the fix for [slow links](asks-flooded-a-slow-link.md).

**How it showed.** Eight threads behind 150 kB/s left five or six of eight circuits of 100,000 gates unsearched in 70 s, with the link full.

**Cause.** Eight first passes shared the link. Only a whole chunk of 64 KiB was a sign of life, and one took longer than a peer may be silent, so calls failed. Those that lasted met a timeout of 20 s.
Either way the bytes kept coming, and were asked for again.

**Fix.** Each piece of a chunk is a sign of life. A request to a steward does not time out while its answer is arriving, and the node's other workers leave that circuit alone meanwhile, and for 5 s more.
Those that have a tile search on, and ask for no other until the first passes are in. Without those two rules three of the eight were still unsearched.

**What lost.** Holding back all of a node's workers while one answer is slow. One steward behind a slow link would idle them all.

**Cost.** A worker waits for as long as its tile takes to come. The first passes still share the link, and so all come late.

**Tests.** `a_peer_is_not_down_while_a_chunk_of_its_answer_trickles_in` and `patience_does_not_end_while_an_answer_is_arriving` (node), and
`a_first_pass_that_came_late_is_left_to_the_worker_that_has_it` (job). Each fails with its rule taken out. So do
`a_first_pass_that_is_arriving_is_left_to_the_worker_that_asked` and `a_worker_with_a_tile_asks_for_no_other_while_a_first_pass_is_arriving` (job).
