# A node's `pid` file stayed empty after a full disk

**Found by** `up_starts_the_nodes_of_a_full_disk...`, once. The tester of the record then showed it with a disk that was kept full.

**Cause.** Only the `cluster up` that had started a node wrote its number, and only until the node was ready. If the disk was full until then, nobody wrote it later.

**Fix.** Any later `cluster up` writes it too. It is ported from `296f3b10`.

**Cost.** None.

**Test.** `up_writes_the_pid_file_that_a_full_disk_has_left_empty`, seen to fail.

## The same on the line of `296f3b10`

**Found by** `up_starts_the_nodes_of_a_full_disk...`, once. It did not fail in 48 more runs.

**Cause.** Only the `cluster up` that had started a node wrote its number, and only until the node was ready. If the disk was full at those moments, nobody wrote it later.
Why it was still full is not known. Three nodes on one disk may all give up their reserves, and all take them back at once.

**Fix.** Any later `cluster up` writes it too. The number is only a hint, so nothing else had failed.

**Test.** The same one now empties a second node's file first.
