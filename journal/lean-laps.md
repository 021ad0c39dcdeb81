# The lean lap

**Problem.** Routed circuits had the steepest count against time of all families but QAOA, and showed their gain last. A prototype without proofs had been 3 to 5 times as fast as our laps: a narrow beam, a long annealing
of the whole route, and one course of sweeps. The aims were 8% fewer gates at 15 ms a gate, and a job that is stopped after a tenth of its time within 2% of one that was given that tenth.

**Large circuits on several workers keep 10 to 28% fewer, at 2 to 3 ms a gate. Small ones keep 2% fewer, so there the first aim is missed. The second is missed too.** The figures are at the end.

Counts are of `cx`. *Programs* are those of `benchmarks/programs.py`. Seeds differ by 2 to 4% on one circuit.

## Lean settings alone gain nothing

I expected the existing lap with lean settings to bring most of it. Twelve circuits of 16,000 to 35,000 gates, five generated and seven public, had 24 s of one idle core, without a store. Each figure is the geometric mean
of one seed, with about 0.6% of noise.

| | Left |
|---|---|
| As it was | 3,163; 3,184; 3,149; 3,182 |
| **Lean:** one lap with 3% of the time, annealing with 25%, and nearly all the rest for one course of sweeps | 3,260; 3,209; 3,212; 3,226 |
| Lean, the lap with 1%, 10% or 35% | 3,251; 3,241. 3,184; 3,134. 3,153; 3,139. |
| Lean, annealing with 0.1%, 6% or 45% | 3,252; 3,231. 3,228; 3,237. 3,221; 3,224. |
| Lean, rivals with 15% or 75% of the lap | 3,200; 3,202. 3,222; 3,218. |
| Lean, with a second lap | 3,213; 3,201 |
| As it was, but one course of sweeps | 3,163; 3,141 |

At 180 s, eight such settings lay between 3,136 and 3,193, and the old laps left 3,156. So rivals cost little, and they stay.

None of those circuits but one has much that commutes. Logs showed two kinds of region:

| | The widest beam | Annealing |
|---|---|---|
| Toffolis and molecules | 18% fewer than a narrow one | Nothing: 3,491 for swaps became 3,483, in 20M of work |
| QAOA | 9% fewer than a narrow one | 4,535 became 3,681, in 22M |

So `Rerouting` gives each a trial of 3% from scratch, and the winner the rest. A trial from the region's own route did not tell them apart: it gained 1.8% on QAOA, and 1.2% on Toffolis.
A second opening lap with as many tries as the first mostly lost, and had taken a fifth of the time. One now follows only if it has three times as many.

## Regions were too small

On 390 qubits the closing swaps fill much of a region of 14,000 gates, and pull the qubits back to the input's layout each time. One lap of 100 tries a gate over 120,000 gates, single runs:

| | A program on 390 qubits | Generated, on 300 |
|---|--:|--:|
| 14,000 gates on 400 qubits | 48,755 | 43,496 |
| The same, with no pull to the goals unless it is the last | 53,918 | 46,044 |
| **45,000 gates on 1,000 qubits** | 44,432 | 43,264 |
| The same, with no pull | 42,978 | 45,551 |
| A lap as in the first row, and then all of it annealed at once for about 12 s | 41,916 | 39,276 |

[Large regions had lost](routing.md) because their plans passed a rewrite's steps. So an opening region is now sized by what it holds without its swaps, and one of the lean lap is as large as a rewrite.
After the first lap, that is about one worker's share of a circuit at 15 ms a gate.

## Saving sweeps before the route is final

Sweeps dissolve swaps, so a swept circuit cannot be routed again. Yet they take 10 to 18% off in a moment.

| Option | |
|---|---|
| Route for only 6% of the time | Loses 1% on Toffolis, and by the slope of annealing about 7% on QAOA |
| Publish sweeps as a rival diff, and go on from its parent | Not built. An extractor freezes chosen diffs once its pool is full, and a successor never evicts its base, so the better route could be lost. |
| Undo the sweeps, gate for gate | No rule may make gates from nothing, and the prover chooses its own spelling. |
| **Keep the route in private, and prove the new result from the swept one** | Chosen |

I had expected two routes to be too far apart for the Clifford prover. It takes 110 to 170 steps for each `cx`, against 55 to 150 for sweeps alone, since it keeps swaps out of its residual.
That allows regions of 9,500 `cx`. On 390 qubits those are too shallow: rerouting them gained 2 to 3%, and a few proofs passed their limit, one of them for 654 `cx`. I did not find why.
So wide tiles are rerouted in large regions first, and swept afterwards.

A course comes before most of the first pass. So it runs only where a lap has paid, and there are swaps to speak of. Otherwise it would hide the periods of a chain that merely stays on its pairs.

## Settings

512 runs of 36 s on eight circuits of 10,000 to 14,000 gates, in a factorial design on idle cores. Each figure is one change by itself, with about 0.2 points of noise.

| Change | Left | Kept |
|---|--:|---|
| Rerouting has 60% of the time, not 30% | −1.2% | Yes |
| The opening has 12%, not 4.5% | −1.0% | Up to 700 tries a gate |
| A fifth of the sweeps' time goes to blocks | −0.9% | Yes |
| Those blocks have some heat | −0.35% | Yes |
| Annealing cools to 0.5, not 0.3, before its quench | −0.5% | Yes |
| A hop's toll of 4, not 3 | −0.4% | As it was |
| Annealing starts 1.25 times as hot, not 0.8; twice the new swaps; more entanglers from nothing; a warmer end of sweeps | Level | No |
| Annealing wins its trial even if 6% behind | Level, but 3% worse on a molecule | 3% |
| Sweeps get twelve times the walks' time, whatever they gain | +0.4% | No |
| Twice the fans; more gadgets; sweeps 1.4 times as hot, not 0.8 | +0.45%; +0.6%; +0.6% | No |

The mean of all those runs was level with the old laps.

## Whole runs

`regraft optimize --time 80s --coupling input` on idle cores, in three alternating runs with random seeds. Every result verified. Neither build had link-time optimisation, and the tiles were still those of the old laps.
No program here had a part in tuning, but the public circuits with a star had.

| | Gates | Threads | Before | After |
|---|--:|--:|---|---|
| Program, 700 qubits | 300,000 | 8 | 145,007; 141,777; 140,560 | 103,418; 105,699; 99,355 |
| Program, 390 qubits | 120,000 | 5 | 37,615; 36,984; 36,567 | 32,319; 32,048; 32,970 |
| Generated | 100,000 | 4 | 21,022; 20,346; 20,142 | 18,108; 18,941; 18,609 |
| Program, 200 qubits | 70,000 | 1 | 13,121; 12,698; 12,477 | **13,038; 12,552; 13,227** |
| Program, 64 qubits | 28,000 | 4 | 5,109; 5,316; 5,086 | 4,969; 5,067; 5,079 |
| `qaoa_ba_n149`* | 50,000 | 1 | 7,680; 7,354; 7,192 | 6,747; 7,181; 6,998 |
| `qpe_n80` | 30,000 | 1 | 4,417; 4,332; 4,109 | 4,341; 3,870; 4,161 |
| `select_hubbard_8x8` | 89,000 | 1 | 10,855; 11,066; 10,650 | 10,971; 10,666; 10,381 |
| `h2o_bk_n14`, grid* | 39,000 | 1 | 4,668; 4,622; 4,826 | 4,746; 4,523; 4,614 |
| Three small programs, and the starts of `qwalk`* and `givens`*, summed | 37,000 | 1 each | 7,559; 7,687; 7,501 | 7,437; 7,426; 7,454 |

Proofs are up to half longer on one thread, and shorter on the two largest.

The five small ones had 10 to 11 ms a gate. After a fifth of their time they were 2 to 16% above their last count, where they had been 18 to 48% above. After a tenth, only one had been swept.

Three new programs of 7,000 gates had 15 ms a gate on one busy core, once each, all verified:

| | `bfebd4b7` | Before | After | After, at a tenth; a fifth of the time |
|---|--:|--:|--:|--:|
| QAOA, 36 qubits | 1,870 | 1,777 | 1,707 | 2,139; 1,883 |
| Four kernels, 42 | 1,810 | 1,679 | 1,656 | 1,931; 1,931 |
| All kernels, 49 | 1,216 | 1,084 | 1,059 | 1,227; 1,227 |

That is 10% fewer than `bfebd4b7`, where the aim was 20%.

## Tiles for a crowd

Leases cover at most four fifths of a circuit, so a lap that takes most of the time would leave the rest for later. The tiles of a lap now cover it, one for each worker.
**I could not show a gain by that.** On four threads of an overloaded machine, in 45 s:

| | Old tiles | New tiles | `bfebd4b7` |
|---|--:|--:|--:|
| The program on 390 qubits | 38,677; 35,459 | **40,791**; 35,093 | 43,136 |
| Generated, 100,000 gates | 18,446 | 18,564 | |

In all of those but the worst, one worker did all laps. By reading, the holder of a fresh circuit asks for no lease until its first pass is through or half the time has gone, and laps come in the middle of that pass.
If its lean lap has placed nothing by then, a crowd cuts the tile and that work is lost. [That has since been measured and fixed.](laps-that-were-lost.md)

## What is left

- Opening laps overrun their tries. The first takes about 70 µs a gate however few it has, and a region shows nothing until it is through.
- A wide tile could be swept early too, if the Clifford prover took a new route in instalments.
- The beam, the annealer and the sweeps are as fast as they were.
