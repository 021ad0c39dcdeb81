# A review aborted a node that was short of memory

**Found by** a tester of nightly batches. Five equal nodes of 1,800 MiB admitted a batch with a circuit of 1.2 million gates. Its extractor began a review and ran out of memory.
Each successor owed a review too, so three nodes died.

**Cause.** A review built a second extractor, and for a further lap a third, with no look at the node's memory.

**Fix.** There are [no further laps](review-lost-sequels.md). A review begins only if the node can set aside all that it may take, and asks again before each turn.
If it is refused, it gives back what it has, the node frees what it can, and the review stays owed.

**Cost.** Results are stale while a node lacks that memory: 170 bytes for each gate of the root and 400 for each diff.

**Not tried.** Dropping the first extractor for the review's duration would save under half of that.

**Test.** `a_review_without_memory_takes_none_and_stays_owed` (job).
