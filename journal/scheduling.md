# Scheduling without a master

## The problem

Three hundred circuits, from a few hundred gates to two million, share 400 to 1,000 workers for twenty
minutes. Their gains are uneven: on one generated night the cut ranged from 19% to 88%, and routed
circuits gave up almost everything in their first seconds. No machine may be special, and workers come
and go.

## Options

| Option | For | Against |
|---|---|---|
| A central queue | Sees everything | A master to elect and to fail over, and 1,000 connections to one core |
| Time in proportion to size | No communication at all | Blind to how a circuit responds |
| Each worker probes every circuit | Best information | 120,000 TLS connections at 400 workers |
| **Each worker samples two, and watches those that its own node extracts** | Constant traffic for each worker; every circuit has a watcher | Slower to converge, and needs damping |

I built the second (commit `8316067`, the same sampling with a quote that knows only size and time) and the
last. Forty generated circuits, 1,448,802 cx, 25 s on 16 cores, alternately, cx left:

| | seed 1 | seed 2 | seed 3 |
|---|---:|---:|---:|
| by size | 715,934 | 721,511 | 710,715 |
| by recent gain | 712,971 | 712,269 | 711,397 |

I had expected several percent, and got half of one: less than the spread of the runs by size, and one run
went the other way. Gains are logarithmic in time, so a circuit that gets half or twice its ideal share
hardly notices. Recent gain stays, because it was the steadier and it takes time away from circuits that
have stalled, which generated ones seldom do in 25 s. I did not compare the two over a whole night.

## The rate

A steward quotes gain over time for the *later half* of all the time spent on its circuit. A fixed
window was my first thought, but no one length suits both a circuit that is done in a second and one
that takes an hour of core time. Gains grow roughly with the logarithm of time, and over the later half
such a curve gives the same multiple of its true slope at every age, so circuits compare fairly.

Three corrections, each for a failure that I could see coming or did see:

- **Herds.** Time that is leased but not reported counts as spent without gain. Each worker that arrives
  lowers the quote.
- **First pass and floor.** Every circuit is assumed to yield 0.2% of its cost in any window. An
  untouched one then has an infinite rate, and a stalled one keeps a share in proportion to its size.
  A young circuit is assumed to yield 10% more, fading as each gate gets 20 µs (see below).
- **The mean cut.** A gate removed from a circuit counts 1 + 0.1 x (mean size / its size) times.

## What went wrong

On 90 one-core machines the largest circuit stood at a 0.9% cut after 50 s, while others were at 30 to
85%. Its steward's node was the slowest stage, so diffs reached the extractor long after their workers
had reported, and the rate had recorded the time without the gain. Workers left the one circuit that
needed most of them. The cost is now noted when the extractor gets there.

I had thought that 0.2% could serve both as the floor and as the promise of a first pass. It cannot. A first
lease often ends inside the first pass, with only one-qubit gates gone, and the circuit then looked stalled:
in a batch of 30 with 4 threads for 60 s, three Fourier circuits got 0.3 to 0.6 s and no cut at all.

Workers that start together all see the same quotes. They would all pick one circuit, so a worker's first
choice is drawn by size.

## With long stays

Planners that keep a tile for seconds, and gain in lumps, might have blinded the rate. 35 generated circuits of 3.5 million gates on 46 one-core machines for
120 s (`f9f541e`) say not: the six routed ones had 26% of the two-qubit gates, got 42% of the search, and gave 68% of the second minute's gain. In that minute the
unrouted ones gave 0 to 11 gates for each core-second, and the two best routed ones 22 and 32. Time does follow gain, if not all the way, so I left the rate alone.
