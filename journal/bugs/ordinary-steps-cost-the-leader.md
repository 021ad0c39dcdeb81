# Control had no leader, or seemed to have none, though enough machines ran

Model testers **found** five ways. Four are fixed.

| How it showed | Cause | Fix |
|---|---|---|
| With one of five dead, a restart after `chown -R` stopped control. | A copy is told by an inode and its change time, and a copy's mark does not count. | If the inode is the same and the log matches its mark, the start-up check takes the folder for no copy. |
| So did a restart some time after `/dev/shm` was emptied. | The mark's folder was made only at the start. | The folder and the mark are back within a second. |
| After a blackout, a replacement at a new address was never asked. | The voters had its old address, and a node with no log calls nobody. | One that hears of itself at another address shows itself to the voters. They ask it there if the old address is silent. |
| A cluster file with every node at another's address found no leader. | A node that answered under another name was dropped. | The caller notes where that node is. |

The example for Kubernetes now mounts the host's `/dev/shm`, as the manual asks.

**No old disk is trusted by this.** The rules of the start-up check are as they were, and so is their model. In that model no disk is ever known to be a copy, and a log that matches its mark counts as intact. A folder after `chown` is now just such a disk.

**Still open.** With round trips of 0.7 s, `status` often sees no leader: `test_known_issue_status_sees_no_leader_behind_slow_links`. The first guess was that it waits too briefly. It was made to wait three times as long again as its first greeting took, but the tester's script still failed in two of four answers, so that was undone. A client alone at that distance sees the leader either way. By reading, the leader truly lapses: openraft has one heartbeat in flight, counts its lease of 1.4 s from when that was sent, and takes no command once it has run out. A longer lease would slow every failover, and was not tried.

**Left.** A `chown` to another user still counts as a reboot, since each user has a folder of marks.

**Cost.** Each voter looks at its mark once a second, and before each write.

**Tests.** `python/tests/test_machines.py`, and `a_storing_pod_has_the_hosts_memory_for_its_mark`.
