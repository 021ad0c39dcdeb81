# A steward that answered no request held a worker for 20 s

**Found by** a reading of the history. If a steward is stuck while its node answers pings, and no other replica can take over, a worker with nothing to search
waited 20 s for it, and might then draw another such circuit. An untouched circuit draws workers first, so a stuck one kept drawing them.

**Cause.** A worker had one request open at a time, and only a dead link or a takeover ended it early.

**Fix.** After 3 s the worker asks for another circuit as well, and for one more each second, first among stewards on other nodes (`worker/scheduler/asks.rs`).
The earlier requests stay open. A shorter timeout would have lost every grant that takes longer to arrive, such as the first pass of a huge circuit on a slow link.
So a first pass that comes late is the worker's next tile.

**The other waits.** A circuit's setting is waited for 1 s, a warden's question 2 s and a roll call 3 s. Beats, quotes and the outbox run beside the search. A
coordinator's waits for a region end after 7 and 8 s. A node's move of a circuit held up its roll calls for 20 s, and [no longer does](mover-died-before-its-spare.md).

**Cost.** A worker may leave a steward that is only busy for over 3 s. Another lease that comes late lapses unused.

**Test.** `stuck_stewards_keep_no_worker_idle_for_ten_seconds_and_their_late_first_passes_are_taken` (job).
