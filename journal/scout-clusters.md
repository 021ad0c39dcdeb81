# Where the scout's time should go: clusters, grades, heat and shorter blocks

**Problem.** Scouts take 84% of a night. The aim was the count of `d82d189` in a fifth of its time, which is about 2% fewer `cx` in equal time.
**That is missed.** Two small changes give about half a percent, and three larger designs gave nothing.

*Pieces* are 600 to 1,700 `cx` of searched circuits, given to the scout alone. Their mean cut differs by 0.2 points between seeds, and four times the
steps are worth 1.9 points. *Sweeps* are the search alone, by processor time, on 32 otherwise idle cores. Their results were not verified, and their means
differ by about 0.3% between seeds. Nothing here ran at a night's 15 ms a gate.

## Blocks that will fail

On twelve pieces, the share of level blocks that had another way:

| Guests | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Three entanglers | 49% | 28% | 17% | 9% | 3% | 2% | 1% | 1% |
| Four | 93% | 85% | 65% | 44% | 33% | 23% | 21% | 18% |

Single runs on a loaded machine, at equal steps:

| Change | Cut | Time | Kept |
|---|---|---|---|
| A block ends at 1, 2 or 4 more guests than entanglers | 3.2%, 3.7%, 3.5%, against 3.7% | 6.1, 8.4, 10.2 s, against 9.5 to 14.6 | at 3 |
| Reading stops once two wires have changed axis over three times | 2.6% both ways | 7.4 → 6.4 s | yes |
| An entangler stays idle until a way is written | 3.7% | 10.6 s | no |
| Seven in ten blocks with no triangle are skipped, or of those with one | 2.2%, 2.6% | 9.3, 10.9 s | no |
| Only blocks of three, or of five | 1.4%, 3.0% | 6.6, 15.1 s | no |
| Six steps follow each uphill move, beside it | 3.2% | 10.3 s | no |
| A build for AVX2, or for AVX-512 | the same | 3.9 → 3.8 s | no |

Periods and couplings keep their long blocks. I did not measure them, and one small period ended at 109 `cx`, not at most 105.

**The roofline.** A step of `d82d189` has 6,470 instructions and 53 wrong branches. Even with short blocks, reading takes 41% of the time and the tables
17%. Reading follows about 25 dependent links with a branch for each, about 250 ns, so vector code cannot help it. A step takes 1 to 1.3 µs on the loaded machine.
The rest of that factor needs a layout in which a run of one axis is passed in one step.

## Clusters and grades

A *tour* (`dffeb287`) merges qubits into clusters that at most 6% of ports leave, and gives each a trek over its whole wires. *Grades* (`0e24d224`) sort
neighbourhoods by their rotations for each entangler and their T gates. Each grade's gain is measured, and its steps and heat follow that. Unlike a pilot's
figures, those outlast a tile.

First sweep: twelve generated circuits of 16,000 gates, 32 s each. The mean change from `d82d189`:

| | `cx` left |
|---|--:|
| Tour and grades, two seeds | +0.69%, +0.32% |
| with equal shares for all grades | −0.02% |
| with no clusters; with smaller ones | +0.51%; +0.67% |
| with half the heat; with 1.5 times | +0.36%; +1.31% |
| permuting at a quarter of the depth | +0.31% |
| with 65% of the stay for the last pass, not 82% | +0.82% |

Second sweep: thirteen new generated circuits of 14,000 and 30,000 gates and three public ones, 22 s each, two seeds. All rows have the longer last pass, bolder
permuting, far treks that keep to CNOTs, and a tour with less heat on shallow regions.

| | `cx` left |
|---|--:|
| Those alone | −0.37%, −0.43% |
| with short blocks and the longer idleness | −0.32%, −0.89% |
| with no clusters | −0.49%, −0.79% |
| with full heat on shallow regions | −0.68%, −0.72% |
| with half the heat | −0.57%, −0.05% |
| The far scout's rate counts four times, and it waits less for walks | −0.75%, −0.89% |

So clusters gained nothing, even on 400 qubits. On 90,000 gates and 600 qubits, 30 s left 20,140 with them and 20,109 without. An earlier trial had priced
clusters with a pilot for each at ten times, on one circuit. I built no such pilot, and had a seventh of a night's time or less, so that is not refuted.

The last row costs short runs: after 8 s, `shor_n18` had 5,413 and 5,423, against 5,291 and 5,323. It is not kept. It is the next thing to try for long runs only.

## Wrong guesses

**That long treks melt finished blocks.** On wide pieces, 4,000 steps for each `cx` cut 1.3 to 1.5% at full heat, and 2.2% at 0.4 of it. So a thermostat (`d93ebf6d`)
cooled each cell of 192 entanglers that had swollen. It cut 3.3 to 4.4% in eight settings, against 4.2 to 4.5% without it or where it hardly acted. A trace showed that regions swell by 4% at most.
Heat probably costs by scattering the permutation. A molecule wants more heat: 15.5% became 17 to 18%.

**That the permutation could be undone more cheaply.** Four wide pieces lose 2.65% with it kept, 0.8% with it undone and 0.2% with none. A price by distance,
later closings, steps drawn to misplaced wires and other strains all gave 0.6 to 1.0%.

**That settings had slack.** Some thirty other strains, prices, cooling curves and shares of shuffles gave no gain that a second run bore out.

## What is kept

Short blocks, and for far treks a last pass of 82% of the stay, CNOTs alone, and permuting from a third of the depth. The last three were each within the noise,
and are measured only together.

Four circuits that I had not tuned on: two generated ones of 8,000 gates, `ham15_high` and `qaoa_reg5_n50_p6`. The search alone, by processor time, on a loaded machine.
The later build also has other work on the first pass.

| | `cx` left in all four, by seed |
|---|---|
| Just before these changes, 16 s each | 5,108; 5,103; 5,105 |
| `eb7f1c07`, 16 s | 5,069; 5,088; 5,096 |
| Just before, 80 s | 5,042 |

That is worth about 1.7 times the time. The QAOA circuit, whose time goes to periods, is level. Whole runs of the four verified, with the built-in library and with
Quartz's `Nam_3_3`.
