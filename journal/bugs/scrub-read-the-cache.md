# The scrub read the page cache, so rot added up

**Found by** the tester of the store, a model.

**How it showed.** A byte was changed in the image beneath a mounted file system, on two replicas at a time, with two passes of the scrub after each step. No node noticed.
After a restart all 2,000 saved diffs were gone. With the rot in the last save, 19 of 20 were cut as a torn end, and the older best read as fresh.

**Cause.** The scrub asked the kernel to drop 64 KiB and then read on to the end of a frame, which may have megabytes. It spared the last 8 KiB on purpose.
Every test of damage wrote through the file system, and so changed the cache too.

**Fix.** The scrub checks frames as before, then reads the same bytes with `O_DIRECT`, and writes them again if the device differs or cannot be read. Libraries get the same.

| Option | Verdict |
|---|---|
| Drop wider spans from the cache | It is only advice: the kernel keeps a folio that a span covers in part. And it throws away what may be the last good copy. |
| Read only the device | Each find would restart the replica and need peers, and a damaged cache would go unseen. |
| **Compare the two** | Rot in a cached log is mended with no peer, even on all five at once. |

**Cost.** A replica waits for one read of the device in each slice of 64 KiB, which used to be fetched ahead. A log that is not cached is read twice.
Outside Linux, and on a file system that refuses `O_DIRECT`, only what ordinary reads give is checked.

**Test.** `rot_beneath_the_page_cache_is_mended_in_every_block_of_a_log_and_a_library`. It needs root for a loop device, and fails without.
