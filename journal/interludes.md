# Sweeps between the rounds of a trek

**Problem.** The aims were the count of `d82d189` at 15 ms a gate in a fifth of the time, and 5% fewer at that budget.
**The first is about met on a batch with routed circuits, and missed on its unrouted ones alone. The second is missed.**

## Where the gates are

Generated circuits of 40,000 gates on 100 qubits, one busy core, single runs, all verified:

| | Rotations | 0.3 ms a gate | 3 | 15 | 3, with interludes |
|---|--:|--:|--:|--:|--:|
| Fourier | 8,191 | 8,450 | 8,419 | 8,435 | 8,402 |
| Look-ups | 7,695 | 10,995 | 10,494 | 10,434 | 10,460 |
| Pauli | 4,653 | 4,688 | 4,495 | 4,457 | 4,473 |
| Arithmetic | 8,628 | 9,017 | 8,700 | | |

So five times the time is worth under 1% there, and most families are at one `cx` for each rotation. I see no way to 5% by moving entanglers.

## Options

[Sweeps](sweeps.md) were made for a coupling. Taking the pairs in use as one, cold sweeps removed 0 to 0.5% from those results in seconds.
With a little heat they added 1%. Between the rounds of a trek they gain more.

This is the scout alone, on nine searched circuits of 600 to 3,300 `cx`: 2,729 runs with random settings on idle cores. Results were compared by their products, and not proved.

| | Mean cut | Time, s |
|---|--:|--:|
| Blocks alone, 3,000 steps for each `cx` | 3.22% | 4.2 |
| 9,000 steps | 4.46% | 12.5 |
| 3,000, with interludes, over all settings | 3.50% | 4.3 |

| Setting | Points of cut, against that mean |
|---|---|
| 6, 12 or **32** neighbours | −0.13, +0.02, +0.12 |
| After every **2nd**, 5th or 12th round | +0.07, +0.03, −0.09 |
| **From the start**, or from 40% on | +0.06, −0.06 |
| **No** gadgets, a few or many | +0.05, −0.02, −0.03 |
| Blocks **keep to CNOTs**, or not | +0.05, −0.15 |
| 0.5, 0.75, **1** or 1.35 of the trek's heat | −0.13, +0.02, +0.07, +0.07 |
| Fans at a tenth or nine tenths of the entanglers (kept: a fifth) | −0.05, +0.05 |
| More sweeps, heat in them, a strain, other shares of jumps | Within 0.03 |

If those add up, the kept settings cut 3.9% in about 4.8 s, which is worth about 1.6 times the time. Fourier circuits gain most, then look-ups and mixed programs.
QAOA gains nothing, so periods have no interludes. A molecule wants more heat and Fourier circuits less, by 2.7 and 0.7 points over that range. No trek knows that yet.

An interlude with gadgets at first left QAOA up to 6% worse than it came: each adds two `cx`, which only a later sweep removes.

## Against `d82d189`

Fourteen circuits of 114,000 gates that played no part in tuning, in one process on 24 idle cores. Release builds with their defaults, three alternating runs, all verified.
The later build has all other work since the release too, above all the sweeps of routed circuits.

| | ms a gate | All | Four routed | Ten others | Proofs, MB | `verify`, core-s |
|---|--:|--:|--:|--:|--:|--:|
| `d82d189` | 3 | 24,650; 24,732; 24,738 | 5,302; 5,408; 5,415 | 19,348; 19,324; 19,323 | 4.5 to 4.7 | 1.8 |
| Now | 3 | 24,153; 24,167; 24,119 | 4,938; 4,951; 4,947 | 19,215; 19,216; 19,172 | 4.8 to 5.0 | 1.6 to 1.8 |
| `d82d189` | 15 | 24,188; 24,043; 24,109 | 5,158; 5,134; 5,244 | 19,030; 18,909; 18,865 | 5.2 to 6.0 | 1.7 to 2.0 |
| Now | 15 | 23,609; 23,568; 23,585 | 4,691; 4,721; 4,725 | 18,918; 18,847; 18,860 | **6.1 to 6.6** | 1.8 |

## Faults of periods

| Fault | Cause | Remedy |
|---|---|---|
| They did not run with `--tries`. | Only routed circuits had a stay. | Every whole circuit has one, and an engaged tile keeps its lease. |
| They were [given up at once](one-ring.md). | By reading: the pace was judged from the first pass alone, which can make a stay look a sixth as long. | The nominal pace counts until a twelfth of the stay has been sampled. |
| Their gain did not reach the result. | By arithmetic, four instalments that have not paid outgrow an extractor's pool. I did not reproduce it, and [that was wrong](bugs/periods-stopped-at-a-loss.md). | The pool [keeps room](grid.md) for them. |
| Phase estimation kept 1,850 `cx` after 0.4 s, and 2,812 after 0.8 s. | Periods took all the time, before walks that remove a third at once. | A large tile with under about 1.5 s does without them. |

That last came from 32 public circuits at 0.4, 0.8, 1.6 and 3.2 s, twice each. Two others were over 2% worse with more time: a molecule once by 5%, and a look-up by 2.1%.
