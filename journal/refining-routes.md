# Refining routes

## The problem

Wide circuits gained little with time, and where a new route lost, as on `qugan_n395`, the lap's time was wasted. A log of each region showed
that routing makes a plan two to five times as dear, and that the closing swaps are up to half of all swaps.

Figures are single runs at a fixed number of tries unless they say otherwise. Seeds differ by 2 to 3%.

## What did not help

The beam, on 14 or 15 regions of generated and public circuits. The geometric mean of their cx:

| | |
|---|---:|
| As it was, at width 64 | 4,514 |
| **Routings told apart only by the qubits of the next 16 interactions** | 4,374; 4,408 to 4,449 for other windows from 4 to 64 |
| With that, 20 changes to the pulls, the horizon and the choices | 4,370 to 4,477 |
| Bridges over any distance at four cx a hop, priced but not proved | 4,390, against 4,369 |
| A pull to the site that the old route had used, at width 16 | 6,009 to 6,394, against 6,031 |

The journal had named the last as the cure for `qugan`. It is not. A stronger pull to the goals did help in shallow regions, by 4%.

Whole runs on two generated circuits at 40M tries stayed within 3% for a lap's share of 35 or 65%, regions 2.5 times as large, and no quick lap.
Giving the rivals 15 or 60% of a region's tries lost 1 to 7%. A rival that is free for the early stages and then keeps to its pairs changed nothing on five circuits.

## Large neighbourhood search

Token swapping was greedy, and I had taken it for good enough. Sorting a few neighbouring swaps anew, and keeping level changes, shortened
ten closings by 7 to 26%: 920 swaps became 786 in 0.1 s and 710 in 1.6 s.

The same works on a whole route. A narrow beam routes up to 23 interactions on up to 23 sites again, between the layouts that they had.

| From a beam of 32 | Work | cx |
|---|---:|---:|
| Nothing | 17M | 5,594 |
| Neighbourhoods of up to 12 sites and 10 interactions | 22M | 5,478 |
| 40 and 8 | 26M | 5,456 |
| **24 and 30** | 35M | 5,412 |
| 40 and 60, at width 16 | 58M | 5,438 |

Twice the width would save 1.5%. I feared that walks and the scout would have found the same. Mostly they do not. Whole runs at 12M tries:

| Refining's share of the beam's tries | Generated, wide | Generated, deep | `qaoa` | `select` | `weightedsum` |
|---|---:|---:|---:|---:|---:|
| 0 | 17,233 | 12,366 | 10,581 | 14,716 | 11,094 |
| **40%** | 16,868 | 12,183 | 9,883 | 13,603 | 11,393 |
| 75% | 16,721 | 12,633 | 10,028 | 14,105 | 11,330 |

## Refining the route that there is

It can start from any route, so also from the input's. That never loses, needs no closing swaps, and does not mind a tile's seams.
It replaced the later laps, which routed anew and polished before they compared; 2a8d74b is the last commit with those.

Straight after the opening it takes 2 to 3% off our own route, for 60 to 100 tries a gate. After walks it took 0 to 26 cx. On `qugan` it takes 1,360
off Qiskit's route, and the run ends at 12,973, against 13,712 at half as many tries again before.

With better closings a new route beat `qugan`'s by 2%, and the result was then 14,715: walks take more off a foreign route. Replacing one now needs 5% of all
its cx, where it had needed 5% of the unrouted ones.

## Many workers

On 48 cores, laps had only 961 of 27,500 core-seconds on 2 million gates. I found two causes by reading, and did not tell them apart. Whether a lap had paid was decided by the
tile that reported last, though tiles gain from 0 to 17%. And the worker that held the whole circuit for the first lap could call the second off, for
lack of its own time. Laps now go on while their sum over all tiles pays.

| 200,000 generated gates, five threads, 45 s, a crowded machine | cx |
|---|---:|
| As it was | 59,833 |
| Tiles of 60,000 gates, not 20,000 | 59,726 |
| Laps repeated while they pay | 56,053 |

Later runs of the last setting left 60,277 to 64,502 at twice the load, so this is weak evidence. On one thread, repeating changed nothing, and
laps that grow threefold or fivefold, not twelvefold, were 0.5 to 3% worse.

## Runs of seconds

At 3 s on a crowded machine, two of 33 untuned circuits came back unchanged where the release had removed 30 and 60%: their one region was still being searched at the
deadline. A region now takes the best route that it has once its stay has fallen to a third.

The release is still ahead on 14 of the 33 at 3 s, against a build without link-time optimisation. I tried putting the first pass first again below 150 tries a gate, and ending a lap that gains slowly. At 2M tries that
was worse on nine of 14 circuits, by up to 48%, and better on four, so I dropped it.

## What is left

- The first lap of a tile of up to 520,000 gates is one worker's, at about 50 µs a gate.
- Rounds of [regions](regions.md) each limit a stay, so the opening has only the first round's time.
- Table look-ups and multipliers cost four times their plan. They need a planner that builds their sums along trees of the device.
