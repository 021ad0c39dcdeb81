# What was left after five lost disks passed for all

**How it showed.** After the catalogue's disks were replaced, `fetch` said that there was no such job. Once the other nodes had restarted, it gave a moved circuit's
old best as fresh. `status --wait` exited 0 throughout. A catalogue or a group that went back to older copies gave a worse result as fresh too, and a wiped group counted as ready.

**Cause.** Five replicas that agree take themselves for complete. Nothing compared them with anything else.

**Options.**

| | Sees | Misses |
|---|---|---|
| A mark that a node saves when it lists a group again | A loss, after that node's restart | All before the restart, and what an earlier release has listed again |
| A closed group with no end in the catalogue | Some of those | Jobs with no client; and it is also so after a mere partition |
| Running nodes save again all that they remember | It repairs | The moments before; and the catalogue's successor makes it needless |
| **Readers ask the nodes what they hold** | A group with diffs that no note opens, or a job with no note | A loss whose witnesses are all down |

**Fix.** The last, in `regions/audit.rs`. For the other direction a client saves its results' costs when it closes its job, as a new kind of note. A round that a restore has undone
makes a read stale unless those costs are known and met.

**Cost.** `fetch`, `status` and the first read of `store best` call every node once. They wait 150 ms, or three times what the majority took, for a silent one. After a restore from copies of
different ages, `status --wait` can exit 1 until the job that ran meanwhile is deleted.

**Left.** The result itself was [recovered later](result-lost-with-the-catalogue.md). A group that goes back to an earlier best is not noticed if its client was killed, since no cost was saved.

**Tests.** `operator::losses` (regraft), five, all seen to fail. They use only the command line and data folders.
