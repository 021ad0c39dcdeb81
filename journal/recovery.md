# Recovery, and which folders are foreign

## The problem

A node stores the last moment of control's log that it has acted on. If the leader's log lacks that moment, the folder is from another history. That closes the catalogue's two known
faults, in which folders voted on deletions. But it refuses too much in two cases.

**After `cluster recover`,** every node that had read a lost decision is foreign, though its replicas are sound, and may be the last.

**After a whole restore from copies that were made one at a time,** the last copy has read further than any voter's. Even an idle cluster logs each restart.

## Why refuse at all

A foreign folder cannot bring a deletion any more, since only control deletes. The danger is a number. Two histories may each give generation 3 of one seat to another node, and its peers would count both.

| Option for recovery | |
|---|---|
| Take the nodes' word for their seats | It needs a census of all nodes before control may decide anything, and a rule for when they disagree. Not built. |
| Wipe the nodes that know more | That may be every node. |
| **Outbid the lost history** | Chosen. Recovery number n raises every generation and every owner's epoch to at least n × 65,536. |

Nothing decided before that recovery can then outrank control. So any node that last followed control before it is admitted, whatever it has read. A log for which it has no seat any more is merged,
as any former holder's is. The command is written in the same sync as the new voters, so no leader ever answers without it. `recover --readmit` is the same command on a working control.

A voter's own log with lost decisions is still refused, since it could outvote the survivors. Removing the folder `control` makes it an empty disk.

A job whose submission was lost stays on its nodes. It is not deleted, since control never had it. `status` names it, and `cluster delete` leaves the one kind of tombstone that control still has.

## Store the earliest moment

A node keeps a digest of what leaves a trace in its folder: its groups' seats, the list of jobs, and the count of recoveries. It moves its stored moment only when that changes. So eleven nodes that were copied one at a time, the voters first, restore
with no refusal. It also means that an idle node never writes the file.

The file is synced before a seat moves. For a new group it is written beside, since that is on the way of every job, and no other history has the group's ID.

## A copy that ran apart while the cluster stood still

**Wrong guess:** that logs tell every fork. If the original has not run since the copy, its logs are mere prefixes of the copy's. One folder of the copy would then win, and bring its deletions.
A copy gets keys of its own, though. So a folder lists the keys that it has run with, and refuses to return to an earlier one. One that ran with the same keys is [told by its starts](running-apart.md).

## What is left

- Copies between which a job ran need `--readmit`. Admitting such a folder by itself would be safe, but then none would ever be refused, and an operator would not learn of a wrong restore.

## Three machines

The catalogue saved on all three, and so went on from any one. The log commits on two, and its gate waits if two are empty. But the manual promises that any two disks may be lost.

Letting the gate pass once all three are heard is wrong. An old copy from the time of three voters, beside two empty disks, would begin again next to a cluster that has since grown. So the third recovers as an operator would, and only
when every node that it can learn of has answered for 2 s that it has no log. What was decided while that third was behind was lost, until control [confirmed on three disks](bugs/control-confirmed-on-two-disks.md).
