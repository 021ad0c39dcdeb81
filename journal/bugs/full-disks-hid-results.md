# Finished results could not be fetched from full disks

**Found by** a tester of the cluster, a model.

**How it showed.** Jobs were kept until all five disks were full, and the nodes restarted. `fetch` of the first job then failed until room was made.

**Cause.** A replica logs its start before it answers. With no room it stayed stopped, and a stopped replica refused reads too.

**Fix.** A node could already serve files from a folder that it may not write to, through a replica that keeps its writes in memory. That reader now stands in for any stopped replica of files,
whatever has stopped it but a lack of memory. It holds no file open between two reads, so a purge frees the room at once.

**What lost.** Opening the real replica out of the reserve. A node may hold thousands of groups, and control's log needs that room for the deletions.

**Cost.** The reader reads its log once, and again after each attempt of the real replica that got as far as opening it.

**Left.** Only groups of files are served so. The `store` commands, and a job that an earlier release finished, read a circuit's own group, and wait for room as they did in that release.

**Tests.** `a_result_is_fetched_from_nodes_that_start_on_full_disks`, `..._with_no_reserve`, `a_result_is_fetched_from_nodes_that_start_with_no_inode_left` and
`a_result_is_fetched_from_full_disks_while_added_machines_take_their_seats`.
