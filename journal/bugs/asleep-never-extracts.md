# A group that began asleep never extracted its last diffs

**Found by** a tester of the core. Diffs were saved just before all nodes stopped, in a group older than the 16 newest. After the restart its best stayed as it was, however often it was read.

**Cause.** A sleeping replica gets its steward when it is first needed, and a read of its best did not count.

**Fix.** It counts, if the group has diffs and is not closed.

**Cost.** Such a read wakes the first replica and builds an extractor. It [waits for that](fresh-before-extraction.md).

**Test.** `a_read_of_the_best_gets_a_steward_for_an_old_group_after_a_start`.
