# Control confirmed a deletion on two disks

**Found by** a design review, by a model.

**How it showed.** One of three nodes was killed, and `cluster delete` exited with 0. The other two were wiped, and all started. The job was back, and `status` showed no fault.

**Cause.** Three voters commit on two. The third [recovers by itself](../recovery.md#three-machines) when both others are empty, and it had missed the deletion.

| Option | |
|---|---|
| Never recover without an operator | The write is still lost, only later. And 0.3.0 went on by itself after two of three disks were replaced. |
| Commit on all three | openraft has no such quorum but a joint one, which elections need too. With one node dead there would be no leader, so nothing could replace that node. |
| **Commit on two, and confirm on three** | Taken. |

**Fix.** `controller/src/promises.rs`. A command that a user relies on is answered once three voters have synced it, and no read of the jobs shows it sooner. Joins, seats and the like still need only a majority.
The voters no longer shrink below three by themselves, unless the cluster has `--allow-few-hosts`.

A first version demanded three disks always. That failed five tests in which an operator recovers one or two nodes and then deletes a job, which is how a full disk is cleared. So where fewer than three
machines could vote, all of them will do.

Waiting only afterwards would be safe, but one `cluster delete` would then hold up `jobs` and `status` until the dead node was back. So a leader of under four voters first hears from three. That costs such a cluster one more round trip
for each of those commands. Larger ones pay nothing: their majority is three.

**The same mistake elsewhere.** A cluster grew from one node to five. That node's old backup still named it the only voter, so it led alone, and confirmed a new job to a client whose file listed five.
No voter can tell that from its own disk. But the client can: it now takes no word on jobs from a leader that has never heard of as many machines as its file lists, up to three.
At first that covered only reads of jobs, and `store best` still called a live group deleted. Now it covers all but the list of members. See `a_node_restored_with_the_file_of_a_cluster_of_one_confirms_nothing_alone`.

**What is left.** If the leader dies after committing such a command and before the third sync, the next leader may show it unconfirmed, on two disks.
And if the third node was replaced as a voter while it was away, by one that no file lists and that is now silent as well, it recovers without that one's log. That takes three failed machines, and the silent folder stays untouched.

**Test.** `two_of_three_nodes_confirm_nothing_that_the_third_would_undo`

`known_issue_a_new_leader_of_three_shows_a_deletion_that_two_disks_have` shows what is still open.
