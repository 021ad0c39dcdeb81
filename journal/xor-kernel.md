# A kernel for QAOA: an in-place XOR program

**Problem.** QAOA holds 36% of what a night still gains from more time, and nearly all of its time goes to the [scout](scout-speed.md). A throwaway
prototype showed that a step can be several times as quick if it knows that the gates are `cx`, `rz` and `rx`. It read its own format, wrote no proof, and knew the graph.

Figures are from a machine at a load of 30 to 70. *Alone* means a trek with no proof, whose result was compared by its products. One such run differs by 0.6 to 0.9% between
seeds, so settings were drawn at random for 60 to 90 runs, and their effects fitted, to ±0.15 to 0.25 points. Twice the time is worth about 1.7%.

## The design

A `cx` replaces one value by its sum with another, and an `rx` adds a fresh variable. An `rz` is a *term*: some value must hold its sum, and only a count says so. A step reads up to four
gates on three values, and draws another way from a table. The result goes back to the scout's form, so the same prover takes it.

| Question | Answer |
|---|---|
| Which end of an entangler is its control, when a region is only known up to local Cliffords? | An Ising model, by mean field. With the rotations' votes alone, 44 of 6,884 `cx` of a plain input were turned, beside mixers. So the written direction has the larger vote. |
| What of `h`, `ry`, and warm-start mixers? | Quarter turns are terms and mixers like any other, and two on one sum cancel. No gate is foreign. |
| Which sums are pairs of qubits, in a region that starts in mid-round? | Mixers about one product mark a vertex. |
| Where does it run? | It opens a trek, with 85% of the time that falls to the gates around which terms are pairs. The scout then finishes, cold. |

## Each change by itself

Alone, on two to four random graphs of 24 to 56 qubits.

| Change | `cx` left | Kept |
|---|--:|---|
| Sums on over two vertices cost more | −2.2%, in 15% less time | Yes |
| They are not even drawn, but in one step of 32 | −0.4% against never | Yes |
| Ten blocks in 16 start from a gate and its killer, not seven | −0.8% | Yes |
| No block starts from two uses of one value | −0.4 and −1.6%, in two plain comparisons | Yes |
| Half of the uphill steps take three gates, not two | −0.5% | Yes |
| Two opposed gates in a row are drawn where a lane is pinned; everywhere | −0.8% with no permuting; +1.2% with it | Where pinned |
| Blocks of three gates, not four | +0.6%, in 5% less time | No |
| Four more moves in time for each step | −0.3%, in 26% more time | No |
| A gate with no term among its three values costs more | +3.0% | No |
| A gate of three terms costs less; or more | +1.9%; +0.8% | No |
| The scout's strain on changes of axis | −0.1 to −0.25%, in 0 to 7% more time | No |
| Most level steps that keep every sum are skipped | +0.9% | No |
| It undoes the permutation from 80% of its course, not 60%; from 30% | −0.3%; +0.6% | 80% |
| The scout has heat after it | +0.3% | No |
| The circuit is read anew 16 times | −1 to −5% on what walks had been over, and +0.2 to 0.8% on plain inputs, in single runs | Yes |
| A new reading counts only if it has fewer mixers. Where `h` gates part the calls, 935 had grown to 1,330. | −0.2%, within the noise | Yes |

A step takes 110 to 140 ns, against 670 to 1,100 for the scout's. Three in four find no other way. It reads about twelve values, one after another, and guesses about four branches wrong, so the floor
is some 70 ns.

Alone, with the permutation undone, at equal time. Steps are the scout's, for each `cx`:

| | Steps | The scout | With the kernel |
|---|--:|--:|--:|
| 36 qubits, degree 7, 756 `cx` | 250 | 628 | 572 |
| | 1,500 | 574 | 530 |
| | 10,000 | 537 | 511 |
| Three calls on 40 qubits, degrees 3 to 4, 1,200 `cx` | 250 | 1,032 | 1,024 |
| | 1,500 | 993 | 945 |
| | 10,000 | 964 | 923 |
| Regular graphs of degree 3 to 6 on 41 qubits, 1,727 `cx` | 1,500 | 1,404 | 1,405 |
| | 10,000 | 1,378 | 1,377 |

So it is worth about seven times the time where a graph has short cycles or leaves, and **nothing on sparse regular graphs**.

## Whole runs

One core, 1.5 ms a gate, single runs, all verified. The first three circuits and the public ones had no part in the tuning of the settings. The later program had no link-time optimisation.

| `cx` left | In | Before | With the kernel |
|---|--:|--:|--:|
| Four calls on 45 qubits, degrees 6 to 9 | 4,536 | 3,316 | 3,201 |
| Six calls on parts of 130 qubits, with `h` between | 5,726 | 4,308 | **4,337** |
| Warm-start mixers and fields, 32 qubits | 1,466 | 1,167 | 1,156 |
| Regular graphs of degree 3 to 6, 41 qubits | 5,376 | 4,300 | **4,338** |
| `qaoa_ba_n149` | 1,764 | 1,538 | 1,474 |
| `qaoa_reg4_n100_p10` | 4,000 | 3,486 | 3,466 |
| `qaoa_reg5_n50_p6` | 1,500 | 1,245 | 1,244 |
| `qaoa_reg6_n24_p12` | 1,728 | 1,194 | 1,113 |

New random graphs and two public circuits, with release builds on idle cores. Medians of three alternating runs, all verified. They have 3,500 to 10,000 gates, so 6 s is about 1 ms a gate.

| `cx` left | In | Before, 6 s | Now | Before, 36 s | Now |
|---|--:|--:|--:|--:|--:|
| Degrees 7 to 9 | 3,400 | 2,492 | 2,334 | 2,206 | 2,190 |
| Degrees 3 to 5, `rx` | 1,950 | 1,640 | 1,594 | 1,587 | 1,514 |
| Near neighbours in a plane, `ry` | 3,520 | 2,046 | 1,939 | 1,902 | 1,893 |
| Hubs, `u3` | 2,946 | 2,218 | 2,057 | 2,022 | 1,944 |
| Calls on parts of 120 qubits, with `h` between | 4,480 | 3,478 | 3,340 | 3,195 | 3,085 |
| Warm-start mixers and fields | 1,620 | 1,170 | 1,158 | 1,138 | 1,131 |
| `qaoa_reg4_n100_p10` | 4,000 | 3,490 | 3,490 | 3,457 | **3,459** |
| `qaoa_reg6_n24_p12` | 1,728 | 1,183 | 1,124 | 1,113 | 1,109 |
| All | 23,644 | 17,717 | 17,036 | 16,620 | 16,325 |

That is 3.8% and 1.8% fewer. Interpolated in the logarithm of time, the count of 6 s would have taken three times as long, and that of 36 s before now takes 17 s. So **whole runs gain two to three times, not seven.** I did not find
out how much of that gap is due to walks, near scouts and short passes, which keep their shares of the time. Twenty calls on 200 qubits kept 13,542 `cx` after 20 s on seven cores, against 13,949.

## Periods where the graph changes

Calls on different graphs passed the test for [periods](periods.md), since each product repeats and the old gates host them all. The search then took 4 to 5% of those runs, and up to half of a short job on many
workers, for next to no gain. Now the first half of each product's rotations may wait for at most 15% of the others. That takes one pass, and such circuits spend no time there.

## What went wrong

**Too much heat melts a region for good.** Some settings left two or three times the `cx` that they began with. Long sums have far more entropy than pairs, and no short block leads back. So the heat
falls to nothing as a region swells by a tenth.

**It ignored the heat of its course.** `periods` ends with a short cold trek, which then melted the result: 3,587 `cx` against 3,466. A course now says how hot its opening is, and a cold one has none.

**I hoped that it would serve all circuits,** since any is `cx`, `rz` and `rx`. On twelve searched pieces of other families it removed 0.15 to 0.5%, and the scout 1.8%. A third to two thirds of
their mixers are quarter turns. So it runs only where terms are pairs.

**The missing move.** The prototype flattened out above the scout. It closed its permutation by plain swaps, which explains most of that: three `cx` for each qubit, where undoing it on the way takes 0.7.
I found no case in which the scout ends lower. On regular graphs both end at the same count, which suggests a floor. One move is missing all the same: a mixer takes one of a block's three lanes, where the
scout carries it along. That may be why the lead shrinks as graphs get sparser. A fourth lane is not built.
