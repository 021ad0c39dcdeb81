# A circuit of many regions read as stale with no fault

**Found by** a tester of the store, by reading. After a job with `--regions 1024` on three nodes, one `store best` in six was stale.

**Cause.** All 2,049 groups are read at once. A connection takes 1,024 calls, and a call that it refused counted as no answer.

**Fix.** A read of the best asks a busy node again, within the client's patience.

**Cost.** A read of a busy group may take that long before it is stale.

**Test.** `more_reads_at_once_than_a_connection_takes_are_all_fresh` (node), which fails without the fix.
