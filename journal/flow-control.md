# One flow control

## The problem

Twelve throttles protected the store, each added after one collapse, and each with constants for one machine's speed. Two of them made a
crowd poll with pauses that grew to 10 s.

| Option | Why not |
|---|---|
| Each grant carries credit in steps | A search cannot know its proofs' length before it has them, and a first pass comes in lumps of millions. Credit for each worker also idled the crowd [before](turnstile.md). |
| Only the replicas push back | They do not know what a batch gains, nor whether the extractor keeps up |
| **A window at the steward, with held requests** | Chosen: the turnstile's measured window, with all else hung on its queue |

| Throttle | Now |
|---|---|
| Turnstile | The window. A request is held and answered when its turn comes, the most gain for its load first. |
| Ration, publish only if clear | One rule: a harvest on its way, a lease's wins in hand, then rest while there is a queue |
| No overlap in a flood, a clogged circuit | Read from the same queue |
| Credits, bytes in the outbox | Gone. A worker with four unsaved harvests of a circuit takes no more of its tiles, which bounds memory. |
| Shunning | A worker waits at the steward |
| Leases that lengthen, the gap between selections | Kept: they bound the steward's own work, not the store's |
| Brief walks, the pace of crowded rounds | Not touched: they lie in the search and the node |

A report now goes before its diffs, in the request for admission. That saves a round trip for each harvest, and the special case that let
small batches pass unasked.

## What failed

Asking for every batch made the first pass slower. A large tile's harvest is about fifty batches, and each waited its turn at a steward
that was reading diffs for 0.3 s at a time. Two million gates in one group, 46 one-core machines, 45 s, one run each:

| | Median first tile | cx left |
|---|---:|---:|
| `b029919` | 10.4 s; 11.9 s | 481,628; 482,218 |
| A request for each batch (`0a6a659`) | 21.4 s | 489,311 |
| Six batches to a request, and quick answers before news | 17.9 s | 488,466 |
| The same in a full release build, with later work of others, for 40 s | 10.9 s | 482,500 |

The middle rows are builds without link-time optimisation, which I compared with the release for too long. In one group the store is the
limit, so flow control can only avoid losses; the gain is with [regions](roofline-of-scale.md). I did not measure the order by gain by itself.

## The scout fills any store

Holding batches back does not change what they cost. Once the scout was in, 46 machines on the non-repeating circuit in one group made 60 million
steps where there had been 23, and searched for a fifth of their time. They left 636,260 cx after 50 s, stale, with the extractor killed half way. The
queue was 5 s long before the kill. The scout had 290 core-seconds and removed 12,300 cx, and walks 116 and removed 18,900; by difference, it makes
about 140,000 steps a second, and a replica checks 1.5 million.

| Option | Against |
|---|---|
| More regions | One for each ten workers: more seams, and half of all machines hold a replica |
| A price for steps in the choice of method | The better design, I think. But that choice learns from whole treks, seconds late, and was being rewritten. |
| **An allowance of workers that may scout, which follows the queue** | Chosen. The others walk, which early in a job removes more for each second anyway. |

With it (`c3b643a`), 100 machines on that circuit were at 562,000 cx after 30 s. That run had regions and no fault, so it shows that the collapse is gone and
not what the allowance gains by itself, which I have not measured.

## Idle circuits

A steward kept a thread for 30 s after its last work. Now its turns run on a few threads that all share, and a tiny circuit's first lease
is 0.5 ms for each gate instead of 150 ms. 3,000 circuits of 20 gates for 30 s on four threads, three alternating runs:

| | Searched | Peak memory |
|---|---:|---:|
| `eb705ad` | 819 to 882 | 1.7 to 1.8 GiB |
| `0a6a659` | 3,000 | 0.55 to 0.57 GiB |

## The four that were left

| Throttle | Why it is not part of the window |
|---|---|
| Leases that lengthen with the crowd | They bound the cutting of tiles, which costs the steward the same when no diff comes at all. The window sees only diffs. |
| The gap between selections | A selection may cost each replica a search of the whole graph, however few its diffs. And the window's own signal waits for that replica. |
| Brief walks in small tiles | They now are: they bind only a worker that is outside the scout's allowance. I have not measured that by itself. |
| The pace of crowded rounds | It is a group commit: 6 ms in which saves share a sync. It holds no load back, and serves the store's own clients, which have no steward. |

With 14 workers to a region, the stewards' logs that I read showed no queue at all.
