# Folders that come after the import

## The problem

The import ran once, into the cluster's first state. The [first trial](union/first-trial.md) put backups on four of nine nodes, ran a job there with 0.3.0, and upgraded again.
The five logs that had kept the upgrade won. The new job stayed on the disks and could not be fetched. A job that the operator had gone back for was hidden again in silence, and would have been purged.

## Jobs that control lacks

| Option | For | Against |
|---|---|---|
| Refuse the folders as another history's | Little code | A machine that has only missed the upgrade looks the same, and the operator is left with two clusters. |
| Each node has control adopt what its own folder shows | No calls | A note is on three of five logs, so one folder may lack a round or the final result. The count would be wrong, and fresh. |
| **A holder asks all members, and runs the import's own function on a scratch state** | One reader of old notes. It ends in the command that a restore uses. | It must wait while three of the catalogue's nodes are silent. |

Only the third was built. Two things that the first state did not need:

- A request to control has at most 1 MiB, and a night's job can have more. So it goes in parts. A circuit counts as forgotten until the part with its last region, so any work that a kill leaves undone has a holder that still looks for it.
- A running node takes a seat of generation 0 for that of a new group, and founds it. Adopted seats begin at 1.

## Jobs that the operator went back for

Two histories disagree: one has deleted the job, and one has it. An old disk looks the same, and there the deletion must stand.

| Option | Against |
|---|---|
| Name the job in `status`, with a new week | It is lost if nobody reads that. It is kept as the least that happens. |
| List it whenever an old folder has it | One machine that has missed the upgrade would undo every deletion since. |
| Compare file times with the import's | Copies change them, and clocks differ. |
| Compare with the other nodes' `catalogue.imported` | All five of the catalogue's nodes may have gone back. |
| **Control keeps the starts that the import has seen** | A few bytes for each start of the old cluster. |

The import has heard all but two of the five logs. So if three show a start of their own that it has not seen, the earlier release has run since, with a majority. Control then lists the jobs again, and notes those starts, so that a fourth folder undoes no later deletion.

## The folder's format

A node raised its folder's format at its start, before anyone knew that the import would succeed. It now does so when it agrees to a founding whose first state has been made, or takes its first orders.
Logs from before format 3 were marked on disk only so that the import could read them. It now marks its copy in memory.

## A group that only its spare holds

0.3.0 never refilled such a group either. Its copy is the spare, which is a group like any other, and is repaired.

| Option | Against |
|---|---|
| Found the group anew, and copy the spare into it | It brings back 0.3.0's copier, to make five more copies of the same records. |
| Drop the group from control | Its ID would no longer lead to the job, and a holder that returns could add nothing. |
| **Control knows each spare, and waits for no group that is left to one** | The group takes no saves, as in 0.3.0. |

## A wrong guess

`lowered` in the client's `remote/check.rs` was thought to pick the wrong era for an imported job with bits after variables, whose proof is in other gates than its search.
No imported job comes there: `fetch` rebuilds its result from the stored frame, or from `--inputs`. Such a job of 0.3.0, in `rz-sx-x-ecr`, is now in the fixture `lowerings-bfebd4b7`, and verifies both ways.
