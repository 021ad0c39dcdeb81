# Hundreds of machines on one circuit: what limits them

## The problem

The aim is that 400 workers reach in 90 s what 25 reach in 16 minutes. That is 36,000 core-seconds against 24,000, less the start
and the end, so a crowd may waste almost nothing. With the [turnstile](turnstile.md), 372 workers on 186 machines (`ffa7dfc`) had
needed 28,254 core-seconds for 513,277 cx, which 25 workers passed after about 14,500. I did not know where the other half went.

All runs are on one-core virtual machines unless they say otherwise, and each figure is one run.

## A model a tenth the size

40 workers on 200,000 gates for 85 s have the same tiles and the same tries for each gate. Two workers for 28 minutes are the
yardstick: 48,168 cx after 3,201 core-seconds. The crowd had about 3,050.

| First leases | Other change | cx left |
|---|---|---|
| 4 s, as 400 workers get | | 48,336; 48,470; 48,511 (a slow start) |
| 4 s | a hundredth of the feed | 48,274 |
| 4 s | tiles a fifth larger | 48,529 |
| 2 s | | 48,091 |
| 1 s | | 48,094; 48,167; 48,299 |
| 1 s | a hundredth of the feed | 48,127 |
| 1 s | tiles that overlap | 48,212, with 11% of the gain redone or undone |
| 0.55 s, and hardly growing | | 48,512 |

So small tiles cost nothing, the feed does not matter, and with leases of 1 or 2 s the crowd is as good as two workers.

## The model misled me

I gave a crowd shorter leases whenever no batch waits at the turnstile (`4e26e2f`), and expected 1,900 fewer cx on 2 million gates.

| Workers | Machines | 10 ms a worker | 4 ms a worker when calm |
|---:|---:|---:|---:|
| 369 | 123 | 492,099 | 492,247; 491,689 with ten times the feed |
| 304 | 304 | 482,100 | 482,480; 482,669 with leases that grow faster |

The two rows are different builds. Shorter leases were ahead in the middle of the first row's runs and level at the end, so I took
them out again (`24d6e1d`).

What the model lacks is the store. Its flood of first diffs is over in 8 s. At full size every replica must check 215,000 diffs and
over 200 MiB of proofs, and the first shares its core with the extractor and with the tunnel to every worker. That takes from 20 s
to the whole run, depending on which machine the hash happens to pick, and the machines differ by a factor of two:

| Workers | Past 530,000 cx after | Extractor's machine spent searching | cx after 90 s |
|---:|---:|---:|---:|
| 100 | under 17 s | 40% | 486,558 |
| 304 | under 25 s | 16% | 482,100 |
| 304 | over 48 s | 17% | 482,480 |
| 400 | over 35 s | 3% | 488,475 |
| 912, on 304 machines | over 34 s | | 502,916, stale |
| the same, with tiles down to 600 gates | over 33 s | | 498,921, stale |

The middle column is the least share of any worker, which I take to be the extractor's. A slow flood does no harm by itself, since
workers search on in their tiles. The harm comes when the store never catches up, so that the cuts move only a few times.

In the flood that core gives 40% to the replica, 20% to the extractor and 20% to the network. A profile of the replica is flat: the
replay of steps is a fifth, and the kernel's zeroing of fresh pages a seventh.

## Larger tiles collapse

With tiles of 1/1.15 of a worker's share and not 1/1.4, 304 workers ended at 500,536, and 63% of their gain was redone. The first pass
halves the circuit while leases keep their size. Once the tiles no longer all fit, the steward hands out overlapping ones, in the middle of
the flood. The model had shown 2% redone for this setting.

## A thousand workers

I expected that replicas with four cores of their own would lift the limit. 1,000 workers ended at 582,945 and 546,526, both stale: worse
than one worker. All five replica threads were 88% busy to the end, and a profile put 63% of the node's time in the replay of steps.

A worker that cannot hand its tile back goes on to ever longer walks in it, and those have long proofs. They queue at the turnstile
with the first-pass harvests of other tiles. A tile is free only when its last diff is in, so the cuts hardly move. After half a
minute the client had checked a half to two thirds of what 100 workers give it in 17 s.

| Option | Outcome |
|---|---|
| Let the batches with most gain for their load pass first | Not built. A tile still waits for its heavy second harvest. |
| Replay proofs on several threads | Not built. It does nothing for machines of one core, which are the job. |
| Price steps in the search while the store is behind | Not built. The settings move by 3% a win, and a stuck tile has some tens of wins. |
| **Rest once a tile has had its ration, while the steward says that the store is behind** | Below |

| cx after 90 s | No ration (`69fe08c`) | 1 ms a gate (`66a6061`) | **3 ms a gate** (`f724490`) |
|---|---:|---:|---:|
| 400, replicas on their machines | 488,475 | 485,230 | 488,733 |
| 400, replicas on four cores | 483,634 | 486,480 | 486,044 |
| 1,000, replicas on four cores | 582,945; 546,526 with longer leases | | 502,912 |

It is a real trade. The ration ends the collapse at 1,000. At 400 it is lost in the luck of the extractor's machine, and with good
replicas it costs about 2,500 cx, or 0.6% of the gain. Resting explains little of that, since the 3 ms run searched only 5% less. It may
be that deep search on an untouched tile finds better minima than the same search after many shallow wins; I did not test that. I took
3 ms because it is the one that I measured at 1,000. These runs still had the shorter calm leases. The ration without them, which is what
ships, has run only on one machine.

As first written, the ration could break promise 5: a steward on the minority's side of a partition still answers, and would have told
its workers to wait for as long as its turnstile stayed full. I saw that by reading, not in a test. It now says "behind" only within 3 s
of the last diff that reached it.

## What is left

25 workers reach 481,430 in 16 minutes, so 400 miss the aim by 2,200 to 7,300 cx. On the circuit that does not repeat they meet it:
552,038 against 553,339. A thousand are slower than 400.

My guess in [the turnstile](turnstile.md), that 100 million steps would fit through one core, was right for 400 workers with nothing
to spare. By the size of the proofs, a worker makes some 4,000 steps a second whatever the crowd, so 1,000 need several cores of checking. The next step is
to split a circuit's checking: by threads where replicas have cores, or by regions with a group each where they do not.

That guess was wrong, too: [a crowd in slow motion](slow-motion.md) showed that it was the proofs that had to be shorter.
