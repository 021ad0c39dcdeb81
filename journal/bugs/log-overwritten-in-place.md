# A log that was overwritten in place went on acknowledging

**Found by** the testers of the store and of the operator's tools, both models.

**How it showed.** `cp OLD log` on two running nodes at a time passed every sync and `status --wait`. In the end 8 of 12 saved diffs were on no replica.

**Cause.** A file was known by its inode and length, and padding holds the length still.

**Fix.** A handle remembers the time of its own last write. If it finds another, the whole log is checked before the next acknowledgement or `status`, against its checksums and
its fingerprint. A write that coincides with the log's own leaves no such trace, so each sync also reads back the header with which the one before it ended.

Stopping the replica at any change of time would have been shorter. But a `touch`, or a flipped bit, would then cost it its standing, and with two nodes down all saving.

**Cost.** Two or three more `stat` calls and a read of 8 bytes at each sync.

**Test.** `a_log_that_is_overwritten_in_place_is_made_good_before_its_node_is_ready_or_saves`
