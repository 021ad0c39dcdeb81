# Depth: a bound that chooses among gains

**Problem.** The cost is a count, and some stages buy it with depth. A dense QAOA layer got 13 times as deep, and nothing but the report showed it.

## Where the bound lives

| Option | |
|---|---|
| In `Cost` | Depth does not add up over diffs. Not built. |
| Return the input if the result is too deep | Gives up the circuit. It stays only as the owner's last check, so no reported best is unwritable. |
| Replicas check each selection | A pass over the graph for each, five times. Not built. |
| Longest paths through each gate, renewed for each selection | Two diffs can spend one slack, so diffs must be taken back. Not built. |
| **A schedule** | Each gate has a time, with the slack spread along every path. An edit delays a few gates, or else the graph is measured again. One type serves extractors, workers and carrying. |

Regions share each path's slack in proportion to its length in each. Any results within their shares then join within the bound, also when a round replaces only some regions.

## When workers hear of it

I first gave every tile its bound (`96f2e603`). My guess was that this only spares wasted work. It was wrong: a phase estimation that ends at 0.9 times its depth is far deeper
while half of its fan-outs are placed, so it gained nothing. Now a tile has the bound only while the extractor holds a refused diff, and refused diffs are also tried together, and in halves.
Where the bound never binds, workers then do just what they did without it.

Two-qubit gates left at a million tries and one seed, with the depth as a multiple of the input's. The last column also has the shallow order.

| Circuit | In | No bound | 1.1, in every tile | 1.1, once refused |
|---|--:|--:|--:|--:|
| `qpe_n80` | 6,437 | 3,394 (0.90) | 6,423 (1.10) | 3,394 (0.67) |
| `zzmap_n50` | 4,900 | 2,548 (0.51) | 2,548 (0.51) | 2,548 (0.51) |
| Generated Fourier blocks | 7,174 | 4,220 (1.75) | 6,453 (1.10) | 6,412 (0.96) |
| The same with a hot spot | 5,233 | 3,376 (1.45) | 5,138 (1.10) | 5,047 (1.09) |
| Dense layers, 12 qubits | 1,072 | 616 (1.83) | 989 (1.09) | 997 (1.04) |
| Dense layers, 24 qubits | 3,324 | 1,794 (3.27) | 3,294 (1.08) | 3,294 (1.08) |

So where all gain is bought with depth, a tight bound leaves little of it. Slack goes to the first diff that asks, and no stage plans for depth.

## A shallow order

A diff that gains nothing is never selected, so reordering is done in the spelling, on the written gates, where it cannot cost one. List scheduling orders each run of commuting gates.
By itself it takes the unbounded depths above from 0.90, 0.51, 1.75, 1.45, 1.83 and 3.27 to 0.67, 0.51, 1.52, 1.20, 1.37 and 1.72.
The bound holds before it, so the search cannot spend what it saves.

## Free layouts

A placed circuit is taken whole or not at all. Of six routed public circuits at 6 million tries, 1.1 refused one's layout: `qaoa_ba_n149_hex9_cz` then kept 13,736 of 15,056 gates, against 9,077 at 1.12 times its depth.
So the default yields to a cheaper layout, and only a factor that was given refuses it. Routing that weighs depth would do better, and is not built.

## What the default costs

Only a night's routed circuits would have it, and they give 27% of the gain of 40 generated circuits. Two-qubit gates removed from new generated ones in 60 s on 16 quiet cores, in turns, all verified:

| | No bound | 1.1 |
|---|---|---|
| Ten circuits, 200,000 gates in all | 109,107, 109,805, 110,449 | 110,187, 109,832, 109,901 |
| Two of 120,000 gates, in four regions each | 129,298, 129,453, 129,621 | 125,690, 127,658, 120,105 |

I had expected no cost, since these end at a third of their depth or less. Left whole there is none. In regions it is 3.8%, probably because a new route moves gates at a seam far in time, past the share that its region has there.
That is 0.5% of a night if half of its routed gates are in regions, and 1% if all are. So the default is only for circuits with a map, hardware qubits or a device's gates, and a generated night has none of those.

