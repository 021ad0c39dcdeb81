# Deletions that may be another history's

## The problem

Two cases were left in which a [copy that ran apart](running-apart.md) deleted a job on every node. Each leaves the very disks of something that the manual allows, and there the job must stay deleted.

| The copy | Its honest twin |
|---|---|
| It is recovered alone, deletes a job, and starts before the originals. | An operator restores one node, recovers, and deletes a job. The other machines then come back. |
| Its very folder is moved among two restored backups. | Two of three nodes are restored. |

## Options

These were weighed on those four cases. Only the last was built.

| Option | Flaw |
|---|---|
| Refuse a deletion that the folder took no part in | Every restore of one node would need an operator, once any job has expired. |
| Keep such jobs, as ones that control has lost | Deleted jobs would come back, and `status --wait` would fail after a restore. |
| Delay every removal by a day | A full disk could not be cleared, and safety would rest on a clock. |
| Keep control's log from before each start, to go back to | It is a write before the folder is recognised, and the kept jobs' seats have moved on since. |
| **Follow the deletion, but first link the logs into `set-aside`** | The room is freed by hand. Control's record of the job is gone, so it can be fetched, but is neither listed by `jobs` nor repaired. |

A node does so if its folder is a copy, if control has counted a start of it that the folder lacks, or if the deletion comes together with a recovery. The second also covers snapshots of volumes. A node that was only down sets nothing aside.

The logs are linked before the file `member` moves on, so a kill in between repeats the work. Their `seats` get a job key that control never gave. So putting them back takes no new command or state: they are a job that control has lost.

**Wrong guess:** that a start's number is one more than the last. A join that is retried counts twice, so the node goes by the count in control's first answer.

It costs one more write of `member` at each start.

## What is left

- A node that the copy never ran, and that has missed no recovery, takes itself to have been down. The job then survives only on the other holders.
- The simulation sets jobs aside after its rollbacks, but puts none back. `operator::forks` does.
