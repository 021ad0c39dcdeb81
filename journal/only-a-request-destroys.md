# Only a user's request destroys data

## The problem

Model testers lost confirmed data in four ways that no user had asked for: [a recovery](bugs/recovery-deleted-saved-diffs.md), [one machine's clock](bugs/one-clock-purged-jobs.md), [a timer](bugs/timer-purged-a-doubted-job.md) and [one short disk](bugs/one-short-disk-purged-everywhere.md). Each path had a reason of its own to remove something.

## Every path that removes a log, a blob or a job

They were found by searching for each call that removes a file, and each command that leads to one.

| Path | In 0.4.0 | Now |
|---|---|---|
| `cluster delete` | Hides the job | The same. This is the request. |
| `--keep` | Hides it, by a time that any node could move | A request too, by [a time that only a running cluster moves](agreed-time.md) |
| The purge after seven days | Any hidden job | Only one whose deletion is requested |
| The early purge | One holder's word | Most holders' word, and only if requested |
| A short disk drops its own log | Did not exist | Only if requested, and the log is merged first |
| A recovery hides or keeps hidden | Purged after seven days | Stays until a user deletes it |
| A whole restore undoes an `undelete` | Purged, and not even named | The restored leader doubts every deletion |
| A holder returns after a purge | Hidden again as requested | Hidden again as doubted |
| An upgrade hides a job that some node still has | Purged after seven days | Stays, likewise |
| An upgrade finds a group both set aside and not | Removed the shorter log | Leaves it in `deleted`, as `ID.shorter-0`. Nothing reads or removes it. |
| An upgrade removes folders that it never opened | Only of purged jobs | The same |
| A group is abandoned: by its owner, with a deposed owner, or at the finish | Every holder removed its log unread | A log goes only if it holds no diff |
| A recovery deposes all owners | Abandoned their unlisted groups | Keeps those, and repairs them |
| A seat moves | The old log goes once three holders have all of it | The same |
| A node is removed or forgotten | Removes nothing from its disk | The same |
| A library | Goes with the last log that used it | The same |
| A removal that a kill cut short | Is finished at the next start | The same |
| An owner's staged files, `reserve`, a voter's mark | Can be made again | The same |

Blobs and notes lie in logs, and go only with them.

## The rule

Control purges a job only if a user is known to have deleted it (`State::is_unwanted`). A node removes a log only in `reconciler/removal.rs`, with one of three warrants: its job is purged, three other disks have all of it, or it has been read and holds no diff.

## Options for a short disk

These were weighed on paper. Only the last was built.

| Option | Flaw |
|---|---|
| It drops nothing, and waits for most holders | "Delete a job" would no longer help a full node. |
| The group shrinks to four seats, and widens later | Seats would change their numbers, and a widened seat begins at generation 1, below what peers may have seen. |
| It drops its log when control calls three others caught up | That is what control last heard, and not what is on disk. |
| **It keeps its seat under a new generation, and merges its log as a former holder does** | The merge exists, and asks the disks. The new generation keeps peers from counting what this one had acknowledged. |

A node that has dropped a job may then have just enough room, take it back, and be short again. So control stores what the job took on that disk, and the node takes it back only if that fits. Until then it counts as short. A quota does not show in the free room, so a node that has met one waits ten minutes.

A dropped copy does not make `status --wait` fail. Otherwise a small disk would fail it for a week after the very deletion that `status` had advised. `status` names the node and the job instead.

## Cost

- A doubted job takes its room until somebody deletes it. That includes each job that was hidden when a whole cluster's folders were copied or moved, and each that a node was away for from deletion to purge.
- On three machines one short disk frees nothing, since no three others exist.
- A deleted job may have only three copies.
- A node reads the log of an abandoned group before it removes it. One with diffs that were carried by `--from` stays until its job goes.
- Control's log has two new commands, a new stage and a new table.
