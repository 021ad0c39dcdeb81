# After a failed sync, a start acknowledged what was only in the cache

**Found by** reading.

**Cause.** Linux marks the pages of a failed sync clean, and keeps them. The node exits and is started again, reads its log through the cache, finds every checksum right, and syncs
with success. It then acknowledges entries that a power loss or an eviction takes away. Libraries had the same fault, and so did the new title of an upgraded catalogue.

**Fix.** `File::reload` syncs and then drops the file's pages. Every opening of a log calls it, with or without a restart, and so do the first read and the scrub of a library. What did not
reach the disk is then a torn end, or a missing library. The index needs none: it is never synced, and is checked against the log.

Writing the tail again would need to know where the last good sync ended. Direct reads need aligned buffers, and not every file system has them.

**Cost.** One more sync for each log at a start, and a restart reads its logs from the disk, as after a reboot.

**Limit.** Pages are dropped only on Linux. No real failing device was tried.

**Tests.** The simulated disk now keeps such pages, in every seed that fails a sync. `a_start_acknowledges_no_entry_that_is_only_in_the_cache` and
`a_start_relies_on_no_library_that_is_only_in_the_cache` fail without the fix. The new disk moved the seeds' faults, and one planted bug then showed first as a run that never converged. The
simulation did not count the copies of the input, and now does.
