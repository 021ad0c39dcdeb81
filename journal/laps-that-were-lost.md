# Laps of routing that were lost

**Problem.** After [the lean lap](lean-laps.md), single routed runs were far worse than their neighbours. One kept 11% more, and a circuit of 600 gates kept 375 `cx` where `bfebd4b7` kept 210.
A log of each lap's start and end showed three causes. All three are fixed. **The aims for routed circuits are still missed;** the last section says why.

The figures are single runs of test builds on a machine with a load of 25 to 220, where a thread had half to all of a core. Circuits are routed programs of `benchmarks/programs.py`. The results of the large ones verified.

## A crowd came too late, or never

The first holder of a circuit asked for no lease until its first pass was through or half the time had gone, and laps come within that pass. If its lap had placed something by then, it kept the circuit and the other workers idled:
six threads searched for 34 s in a job of 40. If not, the crowd cut the tile and the lap was lost.

120,000 gates on 400 qubits, with 90,606 `cx`, in 40 s on four or six threads:

| | `cx` left |
|---|---|
| As it was | 36,760; 34,297; 33,172; 34,879 |
| The holder keeps the lap | 34,659; 33,069; and with the next section's first fix 35,299; 34,009 |
| It offers the lap to the crowd, in tiles of 14,000 gates | 35,471 |
| The same, with no second opening lap | 35,207 |
| The same, in tiles of 28,000 | 33,421 |
| **The same, with the next section's fixes** (the first run had only the first) | 31,671; **37,523**; 32,639; 31,657; 32,240 |
| The same, but with a second opening lap | 34,149; 33,922 |

So the median is 7% lower, and the worst run is worse. The true gain may be less: the first two runs of the first row were pinned to one core, and a release build of the old code left 34,641, 32,531 and 33,700.
In the worst run the first lap took 17 s of the 40 on half a core, and the last gain was not saved in time.
On 200,000 gates in 60 s, a holder that kept the lap left 67,597 and 67,388, and the crowd 61,729. The runs in which the holder keeps the lap were pinned to one core.

A circuit under 40,000 gates keeps its lap, and so does one on which no lap has paid, since its first pass may yet find periods.

**A wrong guess.** Second opening laps on wide tiles gained nothing in over twenty cases, and I blamed their closing swaps. They had been hurried. Left alone they remove 6 to 18%, but they take the time of the lean lap and the sweeps.
So they are called off only in a job so short that they would take more than their usual share. On a table look-up of 36 qubits they removed 3 to 15%, so narrow tiles keep them. I did not measure between 36 and 400 qubits, or a long job.

## A slow machine looked like a late lap

A region hurried once its stay had fallen to a third. But a stay is in tries, and it also falls as the search learns the machine's pace. At a third of the nominal pace a lap was late after two seconds of 26.

- A lean lap that was still in its trials then ended with no gain, and no sweeps followed. It now anneals with the work that is left.
- An opening lap took its first narrow route. It now goes by the clock alone. In the test, at a quarter of the pace, it had left 297 `cx` against 246.

## A brief turn blurred the swaps

In a batch with under a second for each circuit, a first turn began no lap. Its walks then dissolved the swaps, so that a later lap found few to take out. A tile of up to 2,000 gates now has its first lap in that turn,
since that takes no longer than the lease. Four programs of 5,000 gates in all had 2 s on five nodes, eight times each. The routed one has 439 `cx`:

| | `cx` left | Median of the other three, summed |
|---|---|--:|
| As it was, with the lean lap's fix | 120 to 209, and up to 273 in six more runs | 1,212 |
| With the lap in a brief turn | 122 to 151 | 1,193 |
| **And late only by the clock** | 125 to 141 | 1,193 |

A larger tile still has walks first in such a turn.

## Earlier first sweeps: not kept

An opening of 4% of the time, not 5.5%, and first sweeps a quarter shorter (`git diff 39075315 0d91dfeb`). Six programs of 6,000 gates had 90 s on one busy core, which is 15 ms a gate. Sums of `cx`:

| | After a tenth | After a fifth | At the end |
|---|--:|--:|--:|
| As it is | 18,819 | 8,447 | 6,701 |
| With earlier sweeps | 8,463 | 7,242 | 6,756 |
| The same, given only that tenth | 7,358 | | |

The final counts differ by −4 to +6% on single circuits, so they show nothing. The larger study of settings found that a shorter opening costs, and every job would pay that for the few that are stopped.

## What stands in the way of the aims

*The batch* is `benchmarks/programs.py --seed 41 --gates 300000`, on eight nodes of four idle cores, three runs of each build, before the fixes above.

| Aim | Measured | In the way |
|---|---|---|
| The release's count on 1/20 of the machines, or in 1/10 of the time | The batch: about 1/10 and 1/2.5 | The next four rows |
| Ten times the cores leave 0.5% more | The batch: 2.8% | In 14 s mixed circuits get 0.5 ms a gate of the 1.17 that there is. [A crowd grows only as long treks end](wide-circuits.md), and its tiles are small. |
| 6% fewer gates at 15 ms a gate | The batch: 1.4%. Look-ups keep **1.1% more** than with `bfebd4b7`. | Mixed circuits hold most of the count, and gain 1%. QAOA is level. Look-ups gain from hotter treks than mixed circuits bear, which is my guess at their loss. |
| 20% fewer in routed circuits | The batch: 6% | The beam, the annealer and the sweeps are no faster. The first lap over a large circuit has one to three workers, and took a fifth to two fifths of the runs above. |
| Time goes where the count still falls | Flat families have about their share by size | A lap and a trek over QAOA plan for a stay that follows size alone, and a second one melts the first. Time that comes later cannot help them. By the slopes of the studies' batch, a doubled stay for those would gain about 0.3%, which is under the noise of one run. It is not built. |
| A job that is stopped after a tenth keeps 2% more | Routed, above: 15% with earlier sweeps. Without them, five of six had saved nothing. The batch: 0 to 1.7%, but spin chains up to 45%. | An opening lap takes twice its share on a slow machine, and shows nothing until it ends. The search for periods also saves only at its end. |
| Fewer gates than `tzap -O3` in its time | Three times that, on the worst circuit | [Reading, checking and writing take half of it.](sprints.md) |

Two faults of laps remained, which cost only gain. [The first](bugs/walks-came-between-laps.md) is now mended, and [the second](bugs/proofs-lost-the-way-between-wires.md) had another cause.

- A lap's cover is summed from the gates that tiles have left, against a count that may be older. So a worker that is through can open its tile again, and gain nothing.
- A proof of a new route can pass the steps of one rewrite. It would need instalments.
