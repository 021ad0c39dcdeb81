# Routing anew

## The problem

Routed circuits held 37% of the gates that a night's batch left, and lost 30% where free ones lost 65%. Most stages were off
under a coupling, and no router's choice was ever undone. Unrouting, optimising and SABRE, outside regraft and with no proof,
took eight of the public routed circuits from 114,776 cx to 90,998.

Three things stood in the way. Every diff must keep to the device and hold a bounded number of gates. Qubits may not end
permuted. And a rule's left side is connected, so no step can put a swap on two wires that no gate joins.

All figures are single runs unless they say otherwise. Those in seconds shared a machine with twice as much work as it has
cores, so I compared settings at a fixed number of tries where I could. Seeds differ by 2 to 3% on one circuit.

## The router

I tuned on 16 unrouted circuits: ten public ones after free optimisation, three after a brief one, and three generated.
The geometric mean of the routed cx, at width 16 unless given:

| | |
|---|---:|
| Width 4, 16, 256 | 13,507, **12,628**, 11,814 |
| No bridges | 12,722 |
| No commutation (on the 13 public ones, against 11,080) | 12,046 |
| Gates in the file's order, not depth first (13) | 11,225 |
| One choice of interaction, not three (13) | 11,146 |
| Choosing among the next 300 ready interactions, not only those that commute with the first (13) | 11,300 |
| The full weight for each member of a commuting run (13) | 11,630 |
| Less weight for a pair that has just met | 12,658 |
| 150 settings of 13 numbers, by an evolution strategy | no better than 12,600 |

So the look-ahead's shape hardly matters, and width does: about 3% for each factor of four. The best of 25 settings at one
width gains 4%, which 25 times the width beats, so there is no portfolio. A swap weighed takes about 200 ns.

| Option | |
|---|---|
| **Beam search, a layer for each interaction** | Chosen. States of a layer have done equally much, so no constant must price progress, and nothing can loop. |
| A layer for each unit of cost, as in A* | It needs that constant, and a release valve. Not built. |
| Annealing the swaps of an existing route | Fixed ends come free, but moves must relabel long stretches. Not built: walks and the scout polish a route by 7 to 12% anyway. |

A swap straight after a cx on its pair costs one cx, and the beam knows that. The last region of a tile is also routed
backwards, and the better direction gets the wide beam.

## The proof

Unrouting is the pass that [carries swaps](swaps.md). Routing is the same pass again: make a swap twice, leave one behind and
carry the other, until it cancels what unrouting left at the end. So both need only rules that point forwards.

| To make a swap on two wires | |
|---|---|
| Reverse the unrouting of the new circuit | Twins cancel to nothing, and no rule may make gates from nothing. |
| Carry a spanning tree of idle swaps | Every gate must pass it too, which doubles the steps. Not built. |
| **Spawn an idle pair of cx at the nearest cx, and slide its ends there** | Chosen: twelve small lemmas and a breadth-first search. Idle pairs at the region's start keep wires connected that only swaps touched. |

Unrouting and routing take 6 to 13 steps for each gate of the region. The first version verified on its first run. With
`nam_325_ecc.json` imported, five circuits ended at 35,395 cx, against 35,493 with the built-in library.

## Regions and seams

A region must restore its permutation. On 16 qubits that is 1% of its cx, and on 250 it is a third. So the closing swaps and
the last seventh of a result stay ahead of the front, and the next region takes them out again.

That alone left wide circuits stuck after one lap: the first region of the second lap lost by its closing swaps, and no chain
began. Regions are now placed in a copy of the tile, may owe up to 80% of those swaps, and reach the draft once they have paid
together.

| 100,000 generated gates on 250 qubits, 30 s | cx |
|---|---:|
| `b029919`, 20 s | 62,765 |
| Each region must gain | 32,078 |
| Regions may borrow | 30,857 |
| The same with regions of 45,000 gates | 31,933 |

Large regions did not help. They lost on QAOA, whose overlaps are routed twice (14,717 in one region, 14,307 in three), and on
molecules, whose networks then pass a rewrite's steps or its tries (7,829 against 6,085). They won on `grover` (14,331 against 15,906).

## Rival plans

Three rivals are judged by a narrow beam. With each alone, at 15M tries:

| | `qaoa` | `h2o`, grid | `weightedsum` | `select` | generated | `qwalk` |
|---|---:|---:|---:|---:|---:|---:|
| As given | 12,591 | 11,193 | 11,493 | 16,559 | 7,419 | 8,313 |
| Searched on its own pairs | 12,716 | 7,969 | 11,410 | 15,798 | 6,782 | 7,539 |
| Searched freely | 12,325 | 6,224 | 11,291 | 15,572 | 7,419 | 7,595 |
| **All three** | 12,968 | 6,922 | 11,578 | 15,360 | 6,945 | 7,553 |

I expected the free search to ruin QAOA. It does not, because it is judged at several points and its early ones stay in the
race. With so few tries the race is no better on average than the free search alone, which it takes tries from. I kept it for the
generated circuit, and for the whole files on which the free result routed far worse (`select`: 23,333 against 18,600; `qaoa`: 16,013 against 13,372).

The scout among the rivals changed nothing (35,723 with it and 35,569 without, five circuits at 40M tries) and added a quarter
to the proofs, so it only runs on routed gates. Giving the rivals 65, 45 or 25% of a region's tries left 37,059, 35,723 and 35,705.

**As rival diffs.** In `ed857cd` a circuit of up to 20,000 gates went whole to every worker. Each saved its own routing, with its
descendants, and extraction chose.

| 15 s | One worker | Three rivals | Five rivals |
|---|---:|---:|---:|
| 30,000 generated gates | 6,584 | 6,717 | 7,115 |
| `qwalk` | 7,540 | 7,437 | 7,512 |

It gains nothing. Routings of one region differ by only 2 to 3% once the beam is wide, and the first to be saved soon has
descendants that a better one must outweigh. With five rivals, 62 to 66% of the saved gain was redone or undone. In a batch it loses, since the
rivals are missed elsewhere: three circuits on five nodes ended at 99,686 cx with rivals and at 94,400 without. So a worker chooses among
plans by itself, and nobody shares a tile that is due to be routed.

**Merge candidates** gained nothing again. On four circuits with eight workers they had 230,000 tries and removed no cx, and
among rival routings there were none, since those are too large. They are gone from tiles and from the search; `ed857cd` is
the last of my commits that has them, with a stage of their own in the report. The store still answers merge queries.

## When to route

Walks hide swaps. After them, taking out bare swaps, pairs and bridges left 7,076 cx of a circuit that had been routed from
about 3,500. A free search got back to 3,487, but that routed to 12,768 against 9,326. So laps come first, and nothing is
polished between them. Later laps polish their route before they compare, and seldom win.

| Wrong guess | What happened |
|---|---|
| Any gain is worth taking | On `qftmult`, routed at level 3, laps gained 1% and the result was 5% worse (9,634 against 9,119): walks take more off Qiskit's route than off ours. Replacing a foreign route now needs 5% of the unrouted cx. |
| Laps should have half of the time | Once the scout came, it gained more than a wider beam. They have 35%, or 15% after one that did not pay. |
| A quick lap first is free | It reorders gates, and the stages then miss Toffolis. One thorough lap left 6,479 of a generated circuit against 6,961. Tiles under 45,000 gates skip the quick one. |
| A try takes 500 ns | On a busy machine it took twice that, and a lap that owed swaps was cut off by the deadline. A stay is now scaled by the measured pace. |
| A lap's diffs are chosen | One worker was given a whole circuit while its last tile's diffs were unpublished. One stale ancestor lost a whole chain of regions: 52,000 left, not 38,000. |

## What is left

Later entries: [refining routes](refining-routes.md), which replaced the later laps, [annealing routes](annealing-routes.md), and [merged swaps](merged-swaps.md).

- The beam does not know that a swap which is undone, with only commuting gates between, costs two cx and not three.
- Runs follow an axis through `h` alone. Other Cliffords end them.
- Regions end at fences, so a circuit with a fence every few dozen gates gets little more than walks.
