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

The two rows are different builds. Shorter leases were ahead in the middle of the first row's runs and level at the end.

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
