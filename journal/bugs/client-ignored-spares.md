# A running client could not follow a move through its spare

**Found by** a tester of the core, by reading. While a client was paused or cut off, nodes moved its circuit, and then the old group's last replicas went too. The client could never check
the new round. It wrote its old best, as stale, though `fetch` had a better one.

**Cause.** Only `fetch` looked for spares.

**Fix.** Before it follows a new round, the client finds the spares as `fetch` does (`Sources::find`).

**Cost.** One read of each group that has a spare, in each round.

**Test.** `a_client_that_was_paused_follows_a_move_through_its_spare`.
