# Deleted groups are set aside

## The problem

Testers, who are models, showed three ways in which a folder of another history deleted a live job on every node. In one, 10 of its 20 diffs were in no backup.
Some such histories leave the very disks of an honest one, so no rule is always right. A wrong decision has to be harmless.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| What is kept | Only deletions that look doubtful | The same guess again. |
| | **Every deleted group, for seven days** | It covers an operator's slip too, and a weekend. |
| Its date | A file beside it | It needs room, on a disk that may be full. |
| | **The folder's own time** | One call and one rename. A kill during a purge leaves a dated folder, which a later pass takes. |
| Its library | Linked into the group's folder | A group that is deleted before it has read its root does not know which. |
| | **Set aside when it is pruned** | That is after its last group, so it is purged after it too. |
| The way back | A command that reads the folders | A job's rounds and regions lie on many nodes, and its record is in the catalogue. It would be a second `fetch`. |
| | A note that revokes a tombstone | Entries would no longer commute, and a foreign one would undo deletions. |
| | **Take the tombstone out while all nodes are stopped** | The catalogue's log still has the job's other entries, and a start could already write it anew. A listed group is moved back when it is opened. |

## Cost

A deleted job's room comes back after a week, not in seconds. A node therefore purges early, the oldest first, while less than 1 GiB and less than a quarter of its disk is free.
A quota does not show in that, so a write that finds no room purges all, and the node goes on. On such a disk a wrong deletion is still a loss. So it is if the clock jumps a week ahead.

## Tests

`crates/regraft/tests/cluster/operator/undeleting.rs` follows the manual's steps. Those in `full.rs` that delete a job to make room hold the early purge.
