# A hung node that woke early in a restore deleted the restored job

**Found by** a model, by reading [an earlier fix](hung-catalogue-node-deleted-a-job.md).

**How it showed.** A node of the catalogue hung while the other four were restored, and woke before they were started in turn. The job was deleted on all five, and `status --wait` passed.

**Cause.** With too few testimonies after a second, the node let its peer copy the tombstone. Waiting seemed to risk three sound nodes, of which one had merely missed the deletion.

**Fix.** That case can be told apart. If a peer's start is in the saved part of the log, it is older than the tombstone, or a majority has held the tombstone since. Any other start that lacks one is still catching up,
and needs three peers itself. So the node now waits for as many, with no time limit. Nodes that have read the tombstone from it meanwhile [take it back](lost-deletion-was-kept.md).

**Left.** On three nodes, a whole restore that misses one node is also the manual's restore of two, after which deleted jobs stay deleted. `undelete` works there.
The disks are the same in both, so no rule can serve both. `known_issue_a_whole_restore_of_three_nodes_that_misses_one_keeps_its_deletions` shows it.
By reading, a tombstone that the hung node holds and does not know to be saved is passed on, like any deletion that arrives late. The job is then set aside.

**Cost.** A restarted node that has missed a deletion waits until one of its holders hears three peers.

**Test.** `nor_does_one_that_wakes_before_most_of_its_peers_run`
