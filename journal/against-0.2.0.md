# The whole program against 0.2.0

**The question.** New defaults, the seams, prepared libraries, annealed routes and the scout's shorter blocks were each measured alone, mostly on a busy machine.
What do they come to together?

`d82d189` and `e18598e` ran in turn, three times each, on 32 idle cores: cold, with their defaults, in release builds. Every result verified, without `--coupling`.

| Two-qubit gates left | Input | `d82d189` | `e18598e` |
|---|--:|---|---|
| 32 generated circuits of 1.5 million gates (seed 810147), imported `Nam_4_4`, 45 s on eight nodes of three threads, two killed after 15 s | 745,050 | 356,713; 356,021; 355,736 | 354,096; 351,354; 351,556 |
| 25 public circuits of 403,000 gates, 20 s in one process | 143,133 | 76,162; 76,029; 76,304 | 75,947; 76,438; 76,263 |
| Of those, four of sparse QAOA | 12,028 | 11,068; 11,066; 11,050 | 11,064; 11,085; 11,072 |
| Of those, eight routed ones | 72,454 | 32,936; 32,705; 33,037 | 32,820; 33,080; 32,833 |

The cluster job leaves 1.25% fewer in the median. **On the public circuits nothing can be told from noise**, so the gains that the
[scout](scout-clusters.md) and [routes](annealing-routes.md) showed alone do not show here, at about 1.5 ms a gate. Proofs are 5% larger in the median, with
overlapping ranges. One result of `d82d189` was stale, and none of `e18598e`.

That left out a night's 15 ms a gate, and another generator's batch.

## The final build

`e21b6144` ran in turn with `d82d189`, and then with the first working version, `52f47b5`: release builds, cold, with their defaults, in one process on 32 idle cores, with the seeds 5101 to 5103.
The batch has 25 circuits of 750 to 20,600 gates, 157,000 in all, with 73,619 `cx`. Fourteen are `generate --circuits 14 --gates 110k --seed 770413`. Eleven were made with Qiskit for this run: QAOA, coupled clusters,
arithmetic and a Fourier transform. Six of the 25 are routed. Every result verified, the routed ones with `--coupling input`. `52f47b5` does not see that a circuit is routed, so it got those six in a call of their own, with that option.

| | ms a gate | All | Six routed | Proofs, MB | `verify`, core-s |
|---|--:|--:|--:|--:|--:|
| `52f47b5` | 15 | 46,661; 46,816; 47,361 | 14,623; 15,080; 15,176 | 2.2 to 2.7 | 1.2 to 1.3 |
| `d82d189` | 3 | 33,144; 33,156; 33,096 | 6,857; 7,011; 6,997 | 7.1 to 8.0 | 2.5 to 2.6 |
| `d82d189` | 15 | 32,384; 32,206; 32,262 | 6,716; 6,544; 6,617 | 9.2 to 9.8 | 2.7 to 3.2 |
| Now | 0.15 | 39,823; 40,703; 40,554 | 9,908; 9,785; 9,990 | 1.8 to 2.0 | 1.9 to 2.3 |
| Now | 0.5 | 34,749; 35,202; 35,707 | 7,192; 7,502; 7,516 | 3.9 to 4.7 | 2.2 to 2.5 |
| Now | 1.5 | 33,555; 33,063; 32,834 | 6,921; 6,838; 6,673 | 5.7 to 6.3 | 2.3 to 2.5 |
| Now | 3 | 32,413; 32,310; 32,361 | 6,347; 6,323; 6,463 | 7.1 to 7.7 | 2.4 to 2.7 |
| Now | 15 | 31,649; 31,489; 31,546 | 6,121; 5,990; 6,028 | 9.5 to 10.1 | 2.6 to 2.8 |

| Aim, against `d82d189` | By the medians | |
|---|---|---|
| 5% fewer at 15 ms a gate | 2.2%, and 0.6% in unrouted circuits | Missed |
| 15% fewer in routed circuits | 8.9% | Missed |
| Its count in a fifth of the time | 0.3% over it. By interpolation it takes a quarter. The unrouted circuits alone are 1.3% over. | Narrowly missed |
| In a tenth | 2.5% over it | Missed |
| No more proof, and no slower `verify` | 1% more and 3% less, both within the noise | Level, and not halved |

One circuit was worse in all three runs: QAOA of 26 rounds on 42 qubits kept 4,316 to 4,327, against 4,282 to 4,302. I did not find why.

Against `52f47b5` a third fewer are left, and 13% fewer with a hundredth of the time. Its proofs are a quarter as long. It kept only about a third of the cores busy.

These circuits are far smaller than a night's largest, and no imported library was measured.

## Against tzap

The same build, with one idle core for each circuit, `--coupling all`, and every result verified. The other tools' counts are [older](runs-of-e74ece1.md#against-other-optimisers), and so are those of `e74ece1`.

| | `e74ece1` | Now |
|---|--:|--:|
| Nine large circuits | 290,341 in 14 to 33 s | 293,913; 292,259; 294,376 in 14 s |
| The 26 of Nam et al., 10 s | 2,567 | 2,537; 2,549; 2,542 |

| Of those 35, fewer than `tzap -O3` and on time | 32 at once | Eight at once |
|---|---|---|
| In its time | 31, 32, 31 | 30, 30, 31 |
| In half of it | 27, 23, 26 | 23, 25, 26 |
| Late runs, in its time and in half | 0, 0, 0 and 0, 4, 3 | 1, 1, 0 and 2, 0, 1 |
| tzap's median time | 0.22 to 0.23 s | 0.13 to 0.14 s |

The first pass of `adder_8` began 26, 25 and 28 ms after the call, in the medians of 15 runs, and after 37 ms at worst.
