# A client with no memory left overran `--time` by half a minute

**Found by** reading, as what was left of [the missing report](out-of-memory-left-no-report.md).

**How it showed.** With `--time 2s` and 40 to 65 MB for 300,000 gates, five of eight runs took 21 to 31 s.

**Cause.** A refused block is asked for again for 20 s, while the job ends and frees memory. That wait knew nothing of `--time`.

**Fix.** After `--time` it ends once the process has computed nothing for 2 s. Those runs take at most 3.7 s.

**Not chosen.** A shorter wait at any time. Closing a cluster's groups, or a slow sync, is also idle, and frees memory afterwards.

**Cost.** A result that is still waiting for its disk then is lost with the process, but for its last checkpoint.

**Test.** `a_client_does_not_wait_for_memory_long_after_its_time`.
