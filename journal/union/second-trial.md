# The second trial of the union

A tester, a model that wrote none of the code, tried the mends of known losses as a user and an operator. Nodes were processes on four cores of a loaded machine, in a development build.
Every command and its answer were recorded, and every fetched result was verified. The build was `274f8405` unless another is named. No product code was changed.

## The promises that were checked

| Page | Promise |
|---|---|
| guarantees | Saved diffs survive any two disks. Replicas agree, and show ancestors first. A fresh read has every earlier save. |
| guarantees | A final result is no worse than any reported best, verifies, and keeps its bytes. Exit code 0 means that there is a result. |
| operations | A confirmed submission, deletion or undeletion stays, though two disks are wiped or old. Only a matching disk passes on its mark. |
| operations | A job that control has lost is listed and repaired. A running circuit keeps what its replicas have. After a whole restore that misses a voter, control goes on from that voter's log. |
| operations | Full disks serve final results, and take deletions. |
| upgrading | Folders that went back bring their jobs, though nodes are killed at any moment. |
| nights, inputs | A night of 0.3.0 in `rzz` or `rxx` is carried. Values keep their order. |

## What failed, worst first

### 1. `fetch` and `wait` succeed with nothing

1. Stop five nodes, and copy their folders. Start them, delete a job, and finish a new one.
2. Stop all, put the copies back on four, and start all five. The fifth exits, as in 2 below.
3. Run `cluster recover`, as `status` advises.

The four have empty folders for the new job's groups, and the job is adopted as `finished`, with 0 of 0 circuits. `fetch` exits with 0, writes no circuit and says nothing. `wait` exits with 0 too.
`status` names one of its groups, but advises to fetch the job and delete it if no node is away. The fifth folder is untouched: after `--readmit` the very bytes of the result were fetched.
`fetch` did that in five runs of five. The cause was not traced. Adoption has a guard against a job with no circuits, which did not act here.

### 2. A whole restore that misses a stopped voter stops control

In step 2 the manual says that control goes on from the fifth node's log. But that node exits as one of another history, and the other four have no leader. `status` advises to start it, and it exits again.
That was so in six runs of six on five nodes. In one run on seven, with kills at the start, control did go on. The tests have a voter that hangs, and is never stopped.

### 3. An adopted running job lost its gain, and was described falsely

On `657fa100`, only control's folders went back while three jobs ran. Circuits in regions or in pieces were then fetched as they came: 1,745 gates, where 723 were reported.
`wait` said that every copy of a better result was lost, `fetch` that the job was unfinished, and `jobs` showed a result's count as its input's. The same `submit --id` was refused.

`42a8c685` mends that, as a second run showed. A circuit in pieces still loses its gain, which is a known issue. Its fault is still given as "that node does not own the circuit".

### Lesser

- With every disk full, `status` still says that 54 replicas are being copied, though none can be. Its advice names no disk. `fetch` now does.
- A job that was adopted from two of its five holders keeps `status --wait` failing until it is deleted, though its result is final. Its groups may lack a diff, so that is true.

## What held

| Trial | Outcome |
|---|---|
| Two users submit whole, cut and pieced circuits, delete, undelete and fetch, on seven nodes under kills, pauses, wipes, old copies, blackouts and the loss of a zone. Once on `657fa100`, too. | 41 faults, 1,058 commands and 130 final results. No command was undone, and no job appeared. |
| Saves, reads and jobs on nine nodes, under those faults and partitions, one-way too | 19 faults, 2,552 saved diffs, 285 fresh reads and 84 final results. No breach. One circuit was never searched, and said so. |
| An upgrade is undone on four of nine nodes, which run three jobs and delete two. It is made again under 6 or 12 rounds of kills. Then those four disks are wiped, two at a time. | In both runs each job was listed or named as the manual says, and kept its counts. Later deletions stayed. |
| Four finished jobs and three running ones are adopted under kills. Then all seven disks are wiped, two at a time. | Final results kept their bytes, and one served `--from`. `submit --id` with other inputs was refused. |
| A lost job's ID is given to another input before its holders return, on `657fa100` | Both results stayed apart and whole, through deletions of either. |
| Of five voters two miss a command. Two others go back, by a new folder or in place, and start without the fifth. The marks stay in memory. | In all eight rounds control waited, and no command was undone. |
| Two of six nodes are killed or paused in the last 4 s of a job of 10 s | All 16 results were final, and no worse than reported. Two said `incomplete`. Four jobs ended 0.1 to 3.1 s late. |
| Six disks fill during a cut job, and the nodes restart. Later a node misses a deletion and an early purge. | Final results kept their bytes. The running job's `fetch` named the disks, and its gain was back with the room. The deleted job was not listed again. |
| Every node is restored in turn, two at a time, after a deletion | The deletion stayed, on five nodes and on seven. |
| `rzz` and `rxx` from 0.3.0, over two nights with no search. A constant after a computed variable. | All gain was carried, and the constant kept its place. |

On `b4470efb`, after the last fixes, the first two trials held again with other seeds: 30 faults, 1,340 saved diffs and 107 final results. Faults 1 and 2 showed there too.

## Not tried

Late diffs across a cut, lost rounds and failed pieces were not provoked on purpose, and no check here would see a late diff that is left out. Nor were held codes, real power loss, clock jumps, real machines or `python3 -m checks`.
The trials of deletions did not meet the fault that `b4470efb` mends, which the simulation found. Most trials ran once or twice.
