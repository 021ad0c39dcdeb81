# A folder that ran apart while its cluster stood still

## The problem

Copy a stopped cluster, run the copy with the same keys, and delete a job there. Put one of its folders among the originals. Its log is a plain continuation of theirs, so
[epochs](cluster-epochs.md) show no fork. The gate took it for the latest, and every node deleted the job.

The same logs are left if the cluster itself ran on, and all other disks went back. So no rule on logs alone can be right for both. We can only ask which story the promises allow.

## Options

| Option | Flaw |
|---|---|
| A committed entry must be on a majority | Two lost disks can leave a confirmed entry on one. |
| Count the voters that lack a start of their own which the later log has seen | Backups that are made one at a time, as the manual says, are like that: the last has seen eight such starts. |
| **Count those that also lack the later folder's own last start** | It needs more than two, so it says nothing with three voters. |
| **Tell a copy from the very folder**, by an inode and its time of change | A snapshot of a volume keeps both, so it may only ever speak against a copy. |

The last two are used together, in `consensus/src/protocol/apart.rs`. A folder is refused if:

- its *strangers* are more than two, and half of its voters; or
- they are most of the voters that are not known to be copies or empty; or
- it is a copy, and a majority of originals lacks what it has committed.

The third is for a copy of one node on which `cluster recover` was run. It is its own only voter, so it passed the gate without a call, and led a second cluster. A copy that [has a log](bugs/copy-fetched-a-log.md) now also asks the voters that it once knew.

A refused folder counts as silent, and the gate is safe whoever is silent. So none of this is in the model check's property. It can only make control wait.

## What it took besides

- A start was announced to the peers while it was synced at home. A power cut could then leave three honest strangers. The own disk now comes first, for one more sync at each start.
- Of seven voters, six go on without the stranger, and announce new starts. Those have the same count as the copy's, and half of them ranked higher by their random part. A tie now counts as unknown.

## Untouched while control is away

A node waited 5 s for control's word, and then opened its replicas, which writes to each. It cannot wait for ever: groups must save, and `fetch` must work, without control.

But a replica can do only two things then. Saving takes a majority of its group, so the node waits until one answers, and until at least half of the voters among its peers hold the last decision that it acted on.
Serving files takes no peer, and no write either: a replica of its own reads the log through an overlay in memory.

## What is left

- Three voters of five that go back together, while the others are stopped, now wait for an operator, as three empty ones do. The two later folders are the ones that are refused.
- With three voters, two restored copies beside one original catch up from it. That is the manual's restore of two nodes, and no disk tells it from a copy's very folder among two backups.
- A recovered copy that starts while no majority of the originals runs is taken for a recovery of this cluster. In this case and the last, the jobs that it has deleted are [set aside](setting-folders-aside.md).
- A foreign node that has no vote, and reaches its groups' peers but no voter, opens its replicas.
