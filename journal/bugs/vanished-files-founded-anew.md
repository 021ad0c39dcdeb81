# Nodes whose files had all gone founded their groups anew

**Found by** a tester of the operator's tools.

**How it showed.** After `mv` of a running cluster's folder to another file system, its circuits read as empty and fresh, and later saves were not in the
moved folders. `cluster down` on the new folder exited with 0 and stopped nothing. Removing `groups`, one group or one log from every node did the same.

**Cause.** A replica that was opened again forgot what it had known, so five empty ones vouched for each other. A data folder whose lock had no name left was
taken for removed, and made anew. `down` knew a node only by the lock on its `pid` file, which a copy does not have.

**Fix.**
- The node keeps the entries that a replica knew to be saved. Until it holds them again it is *short*: it is silent, and no peer counts a copy from it. If no peer
  has them, `status` says so. A log with stranded entries is exempt, since salvage must go on.
- A data folder is never made anew, and is looked for after each write to a log. A copy in its place is taken up.
- A circuit's replica that starts with no input gives only stale answers, which covers logs that went while the nodes were down.
- `down` and `up` know a node whose `pid` file has been copied and removed.

**Cost.** Three `stat` calls for each sync, and a byte in each status. A node whose whole data folder is removed needs a restart, where it used to copy by itself.
What is saved between the copy and the removal of a move is not in the copy. A restart forgets what was known, and is how an operator accepts a loss.

**What failed.** Letting the node exit: a supervisor starts it again on an empty folder. Writing `owner` again: `mv` removes files one by one, and the node would mend the folder in between.

**Tests.** `operator::vanishing` (regraft), and `a_replica_whose_log_is_removed_cut_or_replaced_is_not_ready` (node), which had expected a lone replica to come back empty.
