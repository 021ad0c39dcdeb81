# Restored founders of a cluster that had grown ran a second control

**Found** by a model tester. One node was backed up, the cluster grew to seven, and that node was restored. It led a control of its own for good, and confirmed diffs that only it had. So did two of three founders, if the third had lost its disk and its vote meanwhile.

**Cause.** The gate asks only the members of the logs that it meets. With five voters or more, two old disks are not enough, and a third voter shows the later log. With fewer, the old disks can be all who answer with a log.

**Fix.** While the latest log has under five voters and none has passed the gate, a node also asks the storing nodes of its cluster file, those of `last-voters`, and the voters that it or a voter without a log has heard of. If any folder is known to be a copy, it waits for all of them, or for `cluster recover`.

**Cost.** One more call in the protocol. A start of three or four voters takes up to a second longer for each look if a listed machine is silent. A restore of such a cluster waits for listed nodes that are dead or were never started, and `status` names them.

**A second fix.** A restored node still went on alone if nothing on its machine named a later member. The later voters did knock on it, but it had passed the gate before the first knock. Now under five voters of which none has an intact disk listen for two seconds, and the leader knocks on each of the first four storing members that has no vote. That adds two seconds to such a cluster's start after a blackout.

**Still open.** Such a node goes on alone if no later member can reach it at its start. Its disk is then that of a cluster that never grew, and to wait for an operator would stop every restore of a small cluster. It is not stopped when it meets the others later, since a cluster that was rightly recovered looks the same beside the voters that it gave up.

**Tests.** `growth` in the consensus crate's faults, `the_restored_founder_of_a_cluster_that_has_grown_catches_up` and `a_restored_founder_that_knows_of_no_later_node_hears_them_knock`.
