# Overload slows a cluster, and never collapses it

## The problem

With one storing core for 22 workers, a night of two minutes had 1,227 takeovers, a third more gates, and half of its results late. Every limit on load was for one group, but what ran out was a node's cores. A steward counted as busy only if its node had a fifth of a core, so equally starved replicas deposed each other, and each takeover built a graph again. A slow save went to a second replica, and a refused one to all five.

## What was chosen

**One figure, the lag** (`runtime/src/lag.rs`). It is the age of the oldest work that waits for a core: for a replica's thread or turn, for a steward's thread, for the threads of the roles' tasks, or in the kernel during a replica's turn. A wait that is over fades with a time constant of half a second. `status` names nodes with 0.2 s or more, and `lag_seconds` is a reading and a metric.

**Replicas compute in turns** (`node/src/host/turns.rs`), about as many as there are cores. Before, up to 32 threads computed at once, against one for the owners, and their queue was the kernel's, where nothing could see it. A turn ends before the sync. One of over 100 ms lets another begin beside it.

**The roles have their own runtime.** Raft, heartbeats and connections no longer wait behind the tasks of 1,500 owners. Among owners, those that are closing get the cores first.

**A door for workers' saves** (`node/src/host/door.rs`). Above 100 ms of lag, only so many saves are under way: 32 for each core at first, a quarter of that at twice the lag, and never under one. One that finds no place in 250 ms goes back, waits with its worker, and comes to the same replica again. Only if that node lags by a second does the next try go to another. A worker's patience grows with the time that its last save took.

**Replicas ask their peers later** by four times the lag (`Replica::note_lag`). Before, each asked for a status whenever a peer was 40 ms behind, and under overload every peer is.

**A steward gives way only to a node that is better off** (`steward/src/hosting/probe.rs`). A node's delay is its lag, its syncs' wait, and the lateness of an answer of 48 KiB. While it measures those, it computes for 15 ms, since an idle node that is starved has no queue. The successor's delay is that of its quickest majority. A steward that does little is replaced at once only if its delay is over four times that. All waits for a steward grow by four times the delay that the last probe has met. A node builds one large graph that it has taken over at a time, for each two cores.

That replaced the fixed test of fitness (`ECHO_PATIENCE`, `BURST`, `UNFIT_MS`), and the doubling without bound of a probe's patience.

## What lost

| Option | Why not |
|---|---|
| One set of turns for all work, in strict order | A turn cannot be taken back. An owner that lowers a million gates would keep a one-core node's replicas from saving for seconds, and a steward that holds a turn and waits for its replica's lock would deadlock. It was not built. Each kind has its own few threads instead, and the kernel shares among them. |
| Lower priority for replicas | On a machine with other programs, those would get the cores. Not built. |
| Refusing all saves above a lag | Other programs cause lag too, and saves would then stop for good. Not built. |
| Counting the owners' own line in the lag that the door reads | It was built first. But owners may have fewer cores than the machine, so a long line of layouts would hold saves back while cores are idle. The closing still reads it. |
| A gap between two saves that grows with the lag | It was built first. No one law fits cheap and dear saves: with 160 simulated writers about 80 saves were under way, whether the longest gap was 0.5 or 2 s. |
| Forgetting slow syncs as soon as other waits | It was built first. With all disks slow, an idle peer then looked better off than a steward that was in a sync, and took over. Syncs now fade in 3 s. |
| Deleting the test for a fifth of a core | A steward that builds one large graph has no queue, and so no lag. The test stays, but only ever in a steward's favour. |

## Measurements

### In the simulation

Five storing nodes of one core hold 30 groups. Each writer offers a batch a second for 30 s, and waits for it to be saved. A core is charged 40 µs for each byte of a message, so a status costs far more there, beside a diff, than it really does. The table has the gain that was saved. No run had a takeover. The release cannot be run so, since nothing but search took time in its simulation.

| Writers | 7 | 14 | 28 | 56 | 112 |
|---|--:|--:|--:|--:|--:|
| Offered | 4,200 | 8,400 | 16,800 | 33,600 | 67,200 |
| A gap between saves | 4,200 | 3,400 | 3,460 | 3,360 | |
| Places for saves | 4,200 | 3,520 | | | |
| Places, and peers are asked later | 4,180 | 5,620 | 6,760 | 6,880 | 7,280 |

The first guess for the loss of a fifth was that the door let too much in. It was the questions to peers. With those put off, more load makes larger rounds, and the gain goes on rising. So the test demands 90% of the most that any lighter load has saved.

### On real processes

Five storing nodes share one core with some busy loops, three workers have a core each, and 30 circuits of 600,000 gates in all have 60 s. Each figure is from one run, on a machine that other work kept at a load of 100 to 500, so the true shares of a core were smaller and uneven. The new program is a development build with the new closing, and without the later questions to peers.

| Busy loops | Takeovers, before and after | `incomplete` or stale | Seconds | Two-qubit gates left |
|--:|--:|--:|--:|--:|
| 0 | not run; 0 | not run; 0 | not run; 58 | not run; 143,543 |
| 14 | 38; 0 | 3; 0 | 61; 59 | 145,969; 150,169 |
| 28 | 35; 0 | 3; 0 | 62; 60 | 163,491; 155,679 |
| 56 | 72; 0 | 6; 0 | 73; 77 | 197,725; 225,530 |

1,500 circuits of 60 gates, with 40 s on five nodes that share two cores: before, 859 were `incomplete` and the job took 45.5 s. After, none was, and it took 45.4 s. The end of one circuit took 12.6 ms of a core before, and 5.7 ms after.

## What stands in the way

- **With 56 busy loops the job is 17 s late, and gains less than before.** Five nodes then have under a tenth of a core together. The kernel shares a core by threads, so a node that runs fewer of them probably gets less of it against other programs. That was not measured. The search ends earlier by the lag only up to a part of the job's time.
- **The 1,500 circuits are still 5 s late.** The last 1,424 ended in 5.5 s, and the first of those only at about the deadline. The owners' plan allows 10 ms for each result on a whole core for each node, but five nodes had two cores, and shared those with other work. A node has no lag until the closing begins, so the lag gives no warning. The plan would need the share of a core that the node really gets. [It now measures that](fixed-cost-of-a-circuit.md), and the job ends on time.
- **An owner is not moved by the lag.** It still leaves a node only if that has all but stopped.
- Nothing here was measured on many machines.
