# Restored founders of a cluster that had grown ran a second control

**Found** by a model tester. One node was backed up, the cluster grew to seven, and that node was restored. It led a control of its own for good, and confirmed diffs that only it had. So did two of three founders, if the third had lost its disk and its vote meanwhile.

**Cause.** The gate asks only the members of the logs that it meets. With five voters or more, two old disks are not enough, and a third voter shows the later log. With fewer, the old disks can be all who answer with a log.

**Fix.** While the latest log has under five voters and none has passed the gate, a node also asks the storing nodes of its cluster file, those of `last-voters`, and the voters that it or a voter without a log has heard of. If any folder is known to be a copy, it waits for all of them, or for `cluster recover`.

**Cost.** One more call in the protocol. A start of three or four voters takes up to a second longer for each look if a listed machine is silent. A restore of such a cluster waits for listed nodes that are dead or were never started, and `status` names them.

**Still open.** A restored node goes on alone if nothing within its reach names a later member: the others joined by `--address`, and no command has left `last-voters` on its machine. So does a snapshot of a volume, which shows no sign of being a copy, if all later members are out of reach at its start.

**Tests.** `growth` in the consensus crate's faults, and `the_restored_founder_of_a_cluster_that_has_grown_catches_up`.
