# Overload slows a cluster, and never collapses it

## The problem

With one storing core for 22 workers, a night of two minutes had 1,227 takeovers, a third more gates, and half of its results late. Every limit on load was for one group, but what ran out was a node's cores. A steward counted as busy only if its node had a fifth of a core, so equally starved replicas deposed each other, and each takeover built a graph again. A slow save went to a second replica, and a refused one to all five.

## What was chosen

**One figure, the lag** (`runtime/src/lag.rs`). It is the age of the oldest work that waits for a core: for a replica's thread or turn, for a steward's thread, for the threads of the roles' tasks, or in the kernel during a replica's turn. A wait that is over fades with a time constant of half a second. `status` names nodes with 0.2 s or more, and `lag_seconds` is a reading and a metric.

**Replicas compute in turns** (`node/src/host/turns.rs`), about as many as there are cores. Before, up to 32 threads computed at once, against one for the owners, and their queue was the kernel's, where nothing could see it. A turn ends before the sync. One of over 100 ms lets another begin beside it.

**The roles have their own runtime.** Raft, heartbeats and connections no longer wait behind the tasks of 1,500 owners. Among owners, those that are closing get the cores first.

**A door for workers' saves** (`node/src/host/door.rs`). Above 100 ms of lag, only so many saves are under way: 32 for each core at first, a quarter of that at twice the lag, and never under one. One that finds no place in 250 ms goes back, waits with its worker, and comes to the same replica again. Only if that node lags by a second does the next try go to another. A worker's patience grows with the time that its last save took.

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
| Deleting the test for a fifth of a core | A steward that builds one large graph has no queue, and so no lag. The test stays, but only ever in a steward's favour. |

## Measurements

With five storing nodes and 14 busy loops on one core, a job of a minute had 38 takeovers before, and 1 after.
