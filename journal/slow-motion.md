# A crowd in slow motion

## The problem

The runs on [hundreds of machines](scale-runs.md) left two aims missed, and had spent the budget for machines. The model that I had used
beside them, forty threads on a tenth of the circuit, had misled me once already: its store is never the limit. I needed one in which
it is.

## Options

| Option | For | Against |
|---|---|---|
| Replay a recorded run into one replica and extractor | Quick, and [it exists](extractor-speed.md) | Workers do not react, and the collapses were all feedback |
| Give the fault simulation a model of costs | Seeds replay exactly | It has no real search and no network, so it would show only the costs that I already knew of |
| Many processes at full speed on one server | Nothing to build | Every timeout and lease is then wrong by the factor of the overload |
| **Real processes, each with a fixed part of a core, and clocks that run that much slower** | The program that ships, with its TLS, disks, leases and timeouts | It costs as many core-seconds as the real run. Disks and the network are too quick. |

`benchmarks/crowd.py` puts each node into a control group with a quota, and preloads a library that slows its clocks and stretches its
waits. The program knows nothing of it. A replica's core is 0.6 of a worker's, which is what the tunnel left of a virtual machine.

400 workers for 90 s take twenty minutes of the whole server, so I worked at two smaller sizes.

- **An eighth.** 50 workers on 250,000 gates, with a store at an eighth of the speed and the seven constants that depend on the crowd scaled
  to match. Batches are not scaled, so each takes eight times as long, and it is harsher than the real thing.
- **Full size, with slow workers** (`--slowness`). The store and the client keep their speed, and the workers share what is left. The
  first pass is true to life, since few workers are busy then; later there is less search than there would be.

## What the eighth showed

115,283 cx at first, 90 s, one run each. The yardstick is three threads for 1,000 s, which stands for 25 workers for 16 minutes.

| Change, each on top of the last | cx left | Core-seconds searched | Yardstick |
|---|---:|---:|---:|
| The release (`b76ad79`) | 62,838, stale | 1,679 | 61,567 |
| Room is kept for workers that are yet to come; no overlapping tiles in a flood; shorter leases (`6291f2d`) | 62,730 | 2,159 | |
| (the same with a store four times as fast) | 62,046 | 4,215 | |
| [Pruned proofs](pruned-proofs.md), new stages, and [a first pass on large tiles](first-pass-tiles.md) (`92b98e1`) | 60,325, with 14,048 of the gain redone | | 59,987 |
| More stages; a first pass that is ahead is recalled (`0dfc10e`) | 60,951, with 40,853 redone | 3,049 | |
| A large tile's lease has a heartbeat (`466cf7a`) | 59,521, with 14 redone | 3,234 | |
| Faster walks, and other small changes (`3049671`) | 59,574, with the first pass done twice | | 59,408 |
| Standbys; longer walks on large tiles (`1c25390`) | 59,456, with none redone | 2,755 | 59,184 |

The release behaves as it did on the machines: the crowd misses the yardstick by 2% of the gain, and searches for under half of its time.

The first row also showed a fault that the reports from the machines had held all along. Early workers took a second and a third tile
before late ones had any, since a tile is free only once its diffs are in. Half of the crowd got its first tile after 22 to 55 s. With
room kept, all had one by 6 s. I expected that to close the gap, and it was worth 100 cx: more search made more proofs for a store that was
full already.

The third row said that even a far faster store would not do. So I looked at what the store was being asked to check. Of the yardstick's 17
million steps, 88% were in 607 rewrites of over 4,096 steps each. They gave 4.4% of the gain, and none was ever placed twice. Shorter
proofs were the cure, and not more cores.

In the row before last two workers had the whole circuit within a second of each other, and so they did in two runs with 125 workers. A start with
every lease logged showed two stewards, each granting the whole circuit. I take it that the second replica thought the first dead: at this speed a tenth of a
second of work is a silence of 1.5 s. No answer is wrong for it, but the store must check the pass twice. It is the next thing to mend. A later replica
could wait longer before it hands out a first pass.

## Where it stands

Both aims are still missed in the model. The crowd is 0.5% of the gain behind its yardstick, where the release was 2.4% behind. It gets its tiles only
after 22 s, since the first pass must go through the store before anyone else can start; and the yardstick has gained from longer walks, which a crowd's
small tiles are denied.

125 workers, standing for 1,000, left 62,303 after 60 s, where 50 had reached 59,678. Their first pass was done twice again, and 30% of the saved gain
was redone or undone. At full size with slow workers, 1,000 redid 4% and were close behind 400, so the eighth may be too harsh just here.

I also ran the release against `66d35bd` three times each, for 54 s on another circuit (112,588 cx). That commit had a bug, which the
[promise check](promise-check.md) found meanwhile: standbys were published. The runs show its price, and I had no time to repeat them.

| cx left | `b76ad79` | `66d35bd` | Its gain redone or undone |
|---|---|---|---|
| 50 workers | 59,850 to 60,386, all stale | 56,821 to 59,366 | 22 to 23% |
| 125 workers | 67,793 to 69,672 | 68,400 to 72,299 | 40 to 48% |

## Designs that I did not build

The first replica's machine gave 58% of its core to the replica, 23% to the network and 19% to the steward. The other four were 80 to 90%
as busy.

| Option | Why not |
|---|---|
| The steward on a machine of its own | The other replicas are the limit 15% later. |
| A group of replicas for each region of a circuit | The best of a circuit would no longer be one record, and seams would stay unless someone coordinates new cuts. Proofs became five times shorter with no new role. |
| A replica skips the proofs of what three others have saved | It would acknowledge what it has not checked. |
| Unrolled replay for the common sizes of rule | Built: about 7%, for a checker that is harder to audit. Not kept. |
