# A recovery with no log of control could not read imported jobs

**Found by** the tester of the operator's tools, a model.

**How it showed.** Every log of control was lost, and the earlier release's files had been removed as the manual allows. After `cluster recover`, no job of 0.3.0 could be fetched, though all replicas were whole.
If those files were kept and the catalogue's machines had been replaced, `cluster recover` refused to run until they were started.

**Cause.** How an imported circuit's groups make up its result was stored only in control. An adoption reads that from a group of files, which such a job lacks.
And a recovery ran the first import again, on files that were out of date.

**Fix.** Each holder of an imported job's groups copies the job's circuits from control into its folder `imported`, also while the job is hidden. An adoption takes them from any holder.
A founding imports nothing once this release has opened a group, unless most of the catalogue's nodes have gone back. A late import leaves opened groups to their holders, which know their present seats.
Folders of 0.4.0 have no copies. If control has adopted a job without its circuits, a holder that still has the old files imports them again.

| Where to keep the circuits | Against |
|---|---|
| In the earlier release's files, for good | They do not follow a repair, so they go with the old machines. |
| In a new group of files | Control places no group for a finished job, and some node would have to be chosen to write it. |
| **In a file on each holder** | Each holder asks control once for each imported job. |

Only the third was built.

**A wrong guess.** My first tests expected a hidden job to stay hidden. With no log left, any deleted job that is not purged yet is listed again, imported or not.

**Cost.** A new file format, one new request to control, and a longer answer to an adoption's question. `status --wait` does not wait for the copies, which a node asks for as soon as it has its orders.

**Tests.** The three in `upgrade/recovered.rs`.
