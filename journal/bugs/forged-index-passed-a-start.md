# An index with forged checksums passed a start

**Found by** a reading of the history. The [fix for logs](forged-log-passed-a-start.md) left it.

**How it showed.** A checkpoint in `index` was changed, and its checksum made to fit. The replica showed a digest that its log did not hold.

**Cause.** Only CRCs vouched for the index, and tied it to the log. Each covered one frame, so nothing tied a checkpoint to the blocks before it either.

**Fix.** Each checkpoint bears a hash of a secret and all blocks so far. The secret comes of the node's key, which is not in the data folder. The log's fingerprint is a chain of real hashes,
and covers stranded entries too. Blocks are read as any bytes at all. A start takes the index only as far as all this holds, and makes the rest from the log.

An index that is whole but older, newer or another log's was already taken only as far as it matched.

**Cost.** The log and the index are hashed as they are written and read. With 3.5 million diffs a start takes 4.5 to 4.8 s of processor time, against 3.6 s. The first start after an upgrade, or with new keys,
checks every diff again, which took 7.5 s there.
Whoever has the node's key can still forge an index, and can pose as a replica anyway. Blocks that a running replica reads back are checked by their CRC alone.

**Not chosen.** Checking every diff at each start takes [ten times as long](../history-on-disk.md#restart). Comparing only the IDs with the log would pass false parents.

**Tests.** `a_start_takes_nothing_from_an_index_with_forged_checksums` and `an_index_is_taken_only_with_the_secret_that_sealed_it`, both seen to fail, and
`a_start_takes_nothing_false_from_an_index_that_is_partly_or_wholly_another_logs`.
