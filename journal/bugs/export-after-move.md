# `store export` failed after a move, though `fetch` worked

**Found by** a tester of the fixes about freshness.

**How it showed.** With all five old replicas down, the export fetched its result and then exited 1.

**Cause.** It read the library a second time, from the old group and not from its spare.

**Fix.** It uses the library that the fetch has read. **Cost:** none.

**Test.** `what_a_circuit_gains_after_a_move_is_fetched_without_any_of_its_old_replicas`.
