# Annealing routes

## The problem

Routed circuits kept 3.5 times their unrouted count, and a beam 64 times as wide had left 6 to 9% fewer. The plan was to make the
beam cheap and spend the gain on width. The aim was 15% fewer gates. **It was missed:** wide QAOA gains 10 to 13%, and the rest 0 to 4%.

I tuned on nine routed circuits of 16 to 193 qubits and up to 9,000 gates: five public ones, briefly optimised and cut short, and four
from Qiskit. Figures for the router alone are geometric means of their cx, from one seed, with about 1% of noise. Tables price
the closing swaps differently, so compare only within one. The machine was overloaded, and equal work varied by half in processor time.

## The beam's roofline

This is an estimate. A swap weighed reads two lists of about ten pulls, at four loads each: some 30 cycles. With one mispredicted
branch that is 15 ns. It took 133 to 155. The profile is flat: finding pulls takes a fifth, weighing swaps an eighth, choosing hops
a tenth, and sorting, copying and hashing 2 to 4% each.

So a factor of ten is the most there is, and here it would buy about 3%: width 64 left 2,994, and width 512 left 2,906. On `qaoa_ba_n149`
a wider beam was often worse (7,983 at 64, and 8,344 at 256). I had expected speed to be the lever, and it is a short one.

| Each on top of the last, at widths 48, 80 and 112 together | Seconds | cx |
|---|---:|---:|
| As it was | 5.37 | 3,113 |
| A partner's pull is found by its place, not by a search | 4.66 | 3,113 |
| Shared lists of ready interactions, ranks in one word, hopeless hops not entered (not measured apart) | 4.16 | 3,107 |
| Each hop to come counts for 0.75 cx when paths are given up, not 0.25 | 4.40 | 3,084 |

| Not kept | cx | Against |
|---|---:|---:|
| A margin behind the best in place of a width, steered to the same mean width (six circuits, four settings) | 4,556 to 4,628 | 4,541 |
| Ten changes to the pulls, the horizon, the choices and the paths tried | 2,934 to 3,011 | 2,914 |
| A cache of pulls four times as large, or culling at twice the width | No faster | |
| A swap that is undone after one run of commuting gates priced at one cx | 2,914 | 2,978 |

The last may be a real 1 to 2%, but 2,914 was the luckiest of its neighbours, and nothing proved that saving. The margin is in `5d932da`, and the price in `8582ff9`.

## Annealing

[Routing](routing.md) had put annealing aside, because a move must relabel long stretches. It need not, if a route is kept as the
world lines of its qubits. Two changes suffice:

- **Exchange.** Two qubits take each other's paths between two times at which they are neighbours. A swap is added or dropped at
  each. No other qubit moves, so one walk along the two lines prices every end within reach.
- **Retime.** An interaction draws a new time within its commuting runs.

An interaction may be at any distance, for four cx a hop, so every state is a route. A step of a walk takes 30 to 45 ns, and four count as one swap weighed.

| From a beam of 16; work for each circuit | 0.2M | 1M |
|---|---:|---:|
| Nothing | 3,175 | 3,175 |
| Neighbourhoods, by a beam of 8, as it was | 3,098 | 3,002 |
| **By a beam of 4** | 3,074 | 2,982 |
| By a beam of 2 | 3,086 | 2,998 |
| **Annealing first**, with the beam of 8 | 3,006 | 2,913 |

At about 4 s for each of six circuits, a beam of 1,024 and neighbourhoods left 2,446, and a beam of 64 and annealing 2,386. But deep
circuits on few qubits prefer the wide beam: `weightedsum` left 4,977 against 5,208. So the beam keeps its share, a short trial
decides whether a long annealing follows, and a dearer result is dropped.

| Setting, at 0.7 s unless given | |
|---|---|
| First temperature | 0.5 left 2,867 and 1.2 left 2,827. At 4 s, 0.7, 1.2 and 2 left 2,437, 2,386 and 2,407. It rises with the work. |
| A hop's toll of 3, **4** or 5 | 2,842, 2,836, 2,860 |
| An interaction passes 6 or 16 events | 2,889, 2,836. At 4 s, 48 was level with 16. |
| Three times as many new swaps, or a seventh as many, or mostly merged ones | Level, or 1% worse |
| Refining gets 70% of the beam's tries, not 45% | Whole runs at 20M tries were 1 to 5% worse on three large circuits, and mixed on three small ones. |
| With that, three times the tries for the router | No better |

## On circuits that were not tuned on

Whole runs at equal tries with `--rules h-x-rz-cx`, each verified with its map. The last five were routed by Qiskit at level 1.

| | Tries | `d82d189` | `6e8a2823` |
|---|---|---|---|
| `qwalk_n12` | 8M | 7,710; 7,941; 7,634 | 7,474; 7,468; 7,661 |
| `prepare_alias_256` | 8M | 6,851; 6,979; 7,032 | 6,517; 6,814; 6,794 |
| `hrsmult_n33` | 8M | 8,305; 8,479; 8,745 | 8,527; 8,239; 8,612 |
| `qpe_n80` | 8M | 5,647; 5,549; 5,609 | 5,571; 5,553; 5,421 |
| `givens_n16` | 8M | 8,136; 8,374; 8,437 | 8,187; 8,422; 8,196 |
| `ham15_high` | 8M | 4,257; 4,257; 4,259 | 4,262; 4,255; 4,258 |
| QAOA on 100 qubits, grid | 20M | 3,565; 3,534 | 3,074; 3,074 |
| QAOA on 25 qubits, grid | 36M | 536; 508 | 505; 535 |
| Fourier transform on 19, heavy hexagons | 36M | 425; 431 | 423; 415 |
| `gf2^8_mult`, grid | 36M | 636; 598 | 623; 613 |
| `adder_8`, heavy hexagons | 36M | 319; 329 | 318; 324 |

The first six gain 1.5%. The last four, at about 12 ms a gate, gain 0.8%, which is within their noise.

The new build had debug checks and the old had not, and it took 22 to 36% longer. Within one build, twelve runs took 99.5 s as it was and 100.7 s with annealing.
Optimised builds were not compared by the clock.

## What is left

- No router that I tried comes near 15% on deep circuits. My reading is that their plans must know the device.
- A region that another follows is annealed between fixed layouts, though its last is nearly free.
- Plans are judged by a narrow beam, which may rank them otherwise than annealing would.
- Where the trial of annealing fails, its time goes to neighbourhoods. A wider beam might use it better.
