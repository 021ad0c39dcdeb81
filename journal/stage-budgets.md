# Budgets for the stages, and the regression on two million gates

## The problem

`generate --gates 2M` on one core for 20 s left 661,000 to 740,000 `cx`, where `b029919` left 593,000 to 599,000. We had blamed
slower stages, and [skipped mirrors](mirrors.md) in a hurry by a threshold of its own.

## How the cause was found

Profiles of the two programs were both flat, and the search had 58% of the core in each. So speed could not explain a third
of the gain. The reports did: the release had 16,751 `reused` wins, and we had none. **We never walked.**

To [steady a large table](reroutes.md), the second pass on a huge tile had been made to follow the first at once. It then filled the
lease. But the first walks are the best work that there is, since each win fits in thousands of places. On 290,000 mixed gates:

| Work | Tries | `cx` removed | Tries for each |
|---|---:|---:|---:|
| The stages before syndrome decoding | 1.3M | 31,500 | 40 |
| The first walks | 0.7M | 11,600 | 60 |
| Syndrome decoding | 2.0M | 9,000 | 220 |
| The next walks | 6.8M | 4,500 | 1,500 |

On later tiles a sweep of the first tile's wins does the same at about 100 tries for each.

## The design

**Giving way.** With under 24 tries for each gate of a fresh tile, the pass pauses before its slow stages. Known rewrites are placed, and walks
run for as long as they gain faster than decoding would, unless the sweep alone removed a thirtieth. On a table they stop after a quarter of a try for each gate, before they can cut its columns. The
worker then leaves for a fresh tile, and if there is none the pass goes on where it was. With more time nothing waits, whatever the tile's size.

**An allowance for every stage** replaces the threshold for mirrors.

| A stage has | Why |
|---|---|
| A sixteenth of the tile's time, and at least two tries for each gate, and 200,000 | Some only prepare for others, or gain at their end |
| For each `cx`, twelve times the time that the tile has for each of its own | About what the last `cx` of the run will cost |
| Of that, at most a sixth of the time, unless it is among the slow stages or needs under 50 tries for each | Mirrors once took 11 s of 15 on `multiplier_n400`, for 95,000 `cx` that phase folding removes in 2.6 s. That run ended at 114,092, not 71,000. |

A stage that states a higher outlay than the first row covers is not begun. One that has added `cx`, or has engaged the tile, is never stopped.

I did not build a memory of each stage's yield from tile to tile. In a hurry there are only a handful of tiles.

## The speed of the pass

Instructions for 100,000 mixed gates, counted by `callgrind`, before these changes:

| | Millions | Changed |
|---|---:|---|
| Fusing steps | 880 | Wins are now fused before they are folded. Most recur, and their folds do not. |
| Folding and publishing | 700 | It replays fused steps, about a third as many |
| Syndrome decoding, mirrors | 700, 450 | Wait or are skipped in a hurry |
| Fan-outs, phase folding, carrying | 350, 330, 260 | A target's run is read before a control's, since it is shorter |
| All other stages and orders | 720 | A sweep mends the last order. Frames reads 8,192 gates of a large tile before it reads all: 0.7 s became 0.1 s on two million. |

Frames also ran again in every later pass, where it took 1.4% of a lone worker's time and 4% of a crowd's, and never gained. It now runs only before walks.

**The roofline.** The quick stages make about 14 sweeps. Each must read 38 bytes of a gate and look at one neighbour, in some 10 ns. One
gate in eight is in a win of its own, which two graphs must take and which must be hashed, in some 1.5 µs. That is 0.35 µs for each gate, and we take about
3 µs on a busy server, harvests included. No function has over 6% of that. Reading, the steward, the replica and the client take two fifths of the core, so a pass
at its roofline would give the rest of a 20 s run 6 s more. At the pace of decoding that is 40,000 `cx`.

| Tried | Result |
|---|---|
| mimalloc keeps freed memory for 10 s, not 1 s | Half the page faults, and the same system time: 3.2 and 1.4 s against 2.9 and 1.2 s |
| `codegen-units = 1` | Level within the noise, and slower to build |

## Where it ended

Two million gates, one core, 20 s. **The regression is nearly gone, but we are not ahead.**

| `cx` left | `b029919` | Now |
|---|---|---|
| `1c3c467`, a quiet machine, two seeds in three alternating runs | 595,291 to 635,013; mean 616,457 | 600,440 to 642,709; mean 625,335 |
| `2d68f7c`, a shared server, six runs side by side | 607,711 to 664,745; mean 637,957 | 608,925 to 683,589; mean 648,877 |
| `1c3c467` in 10 s, three runs | 765,723 to 833,385 | 759,969 to 794,327 |

The first result comes after 1.9 to 2.9 s, against 2.3 to 4.2 s. Before the stages for multi-controlled gates and tours were added, four runs left
572,834 to 606,471 against 593,129 to 635,940. I did not find out whether those stages or the noise took that lead. On `multiplier_n400` and `adder_2048` the first
result is later than the release's, 3 to 5 s against 1 to 2 s, since mirrors now goes first for some seconds.

`--tries` had no budgets at first. Mirrors then took all that was left of 2.5M tries on 250,000 routed gates, which ended at 44,524 `cx`. With budgets it is 27,312.

## A fault on the way

A new order of gates failed a test of the backlog. A fold leaves out any part of its chain that changes nothing, and the gates of
that part then had no place in the public graph. Every win built on them stayed private for good. Such a chain is now published link by link.

## Closing a short run

Wins that remove only one-qubit gates wait until each gate has had 500 tries, so a short run ended with all that its proofs had left behind.
Such a run now gives its last twelfth to a thorough pass and to those wins, each placed wherever it fits. The search alone, 16 s, one run each:

| Gates left (`cx`) | Without | With |
|---|---|---|
| `hwb12` | 261,945 (98,256) | 228,972 (98,226) |
| `multiplier_n400` | 161,260 (70,382) | 156,600 (72,689) |

The multiplier's `cx` differ by the luck of its [race](races.md), which is over long before.

## Still later on large Toffoli circuits

At `d1edab2` the nine large circuits [keep 43% more after 6 s](public-circuits.md) than with `b029919`. In one such run each on a busy server, `mirrors` took all the
time for search: 1.8 million tries for 1,416 cx of `multiplier_n400`, and 2.6 million for 22,548 of `adder_2048`. No later stage ran. By its outlay of four tries
a gate the budget should have ruled it out on the multiplier, so the tile's size or its time is not what the budget assumes. From the code, the likely cause is that so short a job
cuts tiles of about 150,000 gates, while a lone worker budgets each as if the others needed no time. That guess was wrong: [a race had switched the budgets off](bugs/race-switched-budgets-off.md).
