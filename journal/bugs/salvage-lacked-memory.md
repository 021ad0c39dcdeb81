# A replica that lacked the memory to salvage stopped

**Found** earlier, and listed as a known issue with a test.

**How it showed.** Five replicas that had to check a salvaged selection with no memory free all stopped.

**Cause.** A salvage took a refusal of memory for a failure of its disk.

**Fix.** The entry stays due, and is tried at each commit. Meanwhile the replica saves, and its reads are stale.

**Cost.** None.

**Test.** `a_replica_that_lacks_the_memory_to_salvage_is_stale_until_it_has_room`
