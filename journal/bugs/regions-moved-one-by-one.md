# Regions that were lost together moved one by one

**Found by** a tester of the core. Six regions lost their majorities at once, and the last moved after 60 s, or after 49 s without a client.

**Cause.** The client moved only those that had missed their fourth roll call in the same instant, and each new round began all counts again. A node moved just
the region that it watched, and its rivals' rounds were dropped as late.

**Fix.** The client keeps each count from round to round, and a move takes every region that has missed its latest call. A node calls the roll of the whole round and moves all
that are away. Only the watchers of the first such region do so, or each would copy every region. A watcher whose first attempt has come to nothing moves its own
region alone. Nodes also keep counting between two rounds. The tester's case now takes 12.6 s, and 17.9 s without a client.

**Cost.** A region that has been away for only 3 s moves along with one that is lost.

**Tests.** `a_client_moves_all_lost_regions_at_once_with_all_that_their_proof_needs`, and the same for `a_node`.
