# One ring for a long circuit, and the planners that lost

**Problem.** The aims were the count of `d82d189` at 15 ms a gate in a fifth of the time, and 5% fewer gates at that budget, or 15% in routed circuits.
**The first is met only on a batch that is half long QAOA. The others are missed.**

Unless said, figures are single runs on a busy machine.

## Where the gates are

Circuits of 1,000 to 11,000 gates from Qiskit, PennyLane and `regraft generate`. `--tries` gives an unrouted circuit no stay, so periods did not run.

| Family | `cx` for each rotation at 80M tries | Gain since 8M |
|---|---|---|
| Arithmetic, look-ups, Fourier | 0.97 to 1.07 | 1.5 to 3.5% |
| Chemistry | 1.1 to 1.4 | −1 to 6% |
| QAOA of two to eight rounds | 1.0 to 1.35 | 0 to 3% |
| Routed | 1.7 to 3.0 | 2 to 10% |

A [ring](periods.md) is steeper than any. With seven edges for each of 36 qubits, a round took 177.5 `cx` after 5M steps, and 163.5 after 30M with
more shifts and no strain. With ten for each of 50, it took 360 and 329.

## What long treks find

I printed the frames of the first of those. Nearly every wire holds the sum of two qubits, and those pairs form a **spanning tree**. A `cx` slides one edge
along another, and a qubit is mixed while it is a leaf. The tree is deep, with degrees mostly under five. No wire goes back to its own qubit between rounds.
The input, braids and parity networks all stay near a star.

| Ways to plan that directly | `cx` a round on 36 qubits |
|---|--:|
| The scout, 6 s | 177.5 |
| A beam of 256 over slides, with 16 weights from an evolution strategy (another graph, five rounds from the star) | 208 |
| Metropolis moves that add or drop one `cx`, on runs of one axis, at 30 to 100 ns each; the best of 22 settings | 196.5 |

Both are in `3f150475`, as prototypes. The beam follows the greedy synthesis of Pauli networks (arXiv 2404.03280), and lost on all six graphs. I had expected
single moves to suffice while the ring is hot. But the scout too needs long level moves: with blocks of three it left 188.5.

## One ring

So the scout stays, and gets more steps. Each slice of 11,000 `cx` used to search a ring of its own, in its part of the time, and paid about 2.5% for its ends.
Now a whole stretch between fences is one slice.

- **Instalments.** Each rewrite takes in the last one's landing and more old gates, and puts out new gates and a new landing. One may lose, and no
  rotation may take in a quarter turn, which would change all later products.
- **Elimination** writes a landing, a ring's entry and the start of the rest in about one `cx` a wire, and a landing's swaps.
- A trial is judged with the price of the ring's ends, and the search has 75% of the stay.

Those were measured only together. These are the circuits that I developed it on: one idle core, 40 s, `--coupling all`, release builds, four seeds, all verified.

| | `cx` in | `d82d189` | Now |
|---|--:|--:|--:|
| QAOA, 36 qubits, 201 rounds | 50,652 | 38,325 to 40,624 | 33,957 to 36,728 |
| 64 qubits, 60 rounds | 46,080 | 34,448 to 34,838 | 33,434 to 33,998 |
| 100 qubits, 120 rounds | 72,000 | 63,614 to 63,919 | 61,634 to **64,002** |
| 300 qubits, 50 rounds | 45,000 | 38,803 to 38,878 | 37,909 to **38,933** |
| 60 qubits, near edges, 100 rounds | 36,000 | 24,152 to 24,947 | 22,246 to 22,793 |
| 200 qubits, near edges, 30 rounds (two seeds) | 42,000 | 31,056; 31,128 | 30,790; 31,052 |
| XY model, triangular lattice | 20,640 | 10,530 to 10,776 | 8,541 to 8,581 |
| Random products on three of 16 qubits | 24,000 | 16,257 to 16,426 | 16,005 to 16,232 |

**It costs proof:** 1.6 to 6.0 MB where it gains, against 0.4 to 3.2.

On the 200 qubits, instalments first lost 1,584 `cx` and were given up. So a long slice needs 14 periods in each, and that circuit keeps short ones.
That limit at first refused its short slices too, which left 31,613 and 31,750.

**Three failures were not explained** (see [interludes](interludes.md#faults-of-periods)). On 100 qubits the stage gave up within a second in two runs, as the release's does in all. On 300 qubits it once removed 1,041 `cx`
that never reached the result; my guess is a first instalment that lost, and that the extractor dropped. And on a machine with ten times too much work, the 36 qubits kept 40,829.

## Against `d82d189`

Nineteen circuits of 372,000 gates and 179,553 `cx` that played no part in tuning, in one process on 32 idle cores. Release builds, cold, with their defaults.
All results verified, without `--coupling`. The later build is `e02b7b0e` before a rebase, and has all other work since the release too.

| | ms a gate | All | Two long QAOA | Seven routed | Ten others | Proofs, MB |
|---|--:|--:|--:|--:|--:|--:|
| `d82d189` | 3 | 86,773; 85,941 | 43,391; 42,618 | 19,541; 19,626 | 23,841; 23,697 | 16.9; 18.0 |
| Now | 3 | 83,263; 82,572 | 40,571; 40,293 | 18,992; 18,550 | 23,700; 23,729 | 17.4; 18.9 |
| `d82d189` | 15 | 83,314 | 41,124 | 18,621 | 23,569 | 22.9 |
| Now | 15 | 81,779 | 39,825 | 18,461 | 23,493 | 22.4 |
| `d82d189`, imported `Nam_4_4` | 3 | 85,174 | 42,113 | 19,297 | 23,764 | 20.0 |
| Now, imported | 3 | 83,573 | 40,754 | 19,195 | 23,624 | 19.8 |

Long QAOA is half of what is left here, and was under a fifth of a second night. With that night's shares, 3 ms would still be about 0.3% behind the release's 15 ms.
The runs at 15 ms are single.

## The schedule is flat

Before merging the six ways of sharing time, I asked what other shares are worth. These are factorial runs on idle cores: 128 of 50 s on eight routed circuits,
and 128 of 20 s on sixteen others. Results were not verified. I put the noise at 0.5% and 0.15%.

| Change | `cx` left |
|---|--:|
| Laps get twice the share, with higher caps | −0.5% |
| A longer first lap; regions three times as large | +0.4%; +0.4% |
| Refining gets 80% of the beam's tries; rivals get half of theirs | +0.8%; −0.3% |
| The far scout's rate counts five times, with a lower floor for the others | 0.0% |
| Less strain without a coupling; mirrors from two periods on | +0.1%; +0.3% |
| **Coupled treks: short blocks; 0.6 of the heat; a strain** | −1.2% (−0.5% without one erratic circuit); −0.2%; −0.5% |

Only the last row is kept. On the scout alone the three together left 0.75% fewer. One scheduler is not built: it would make the code simpler, but nothing here says that it would gain.

## What else failed

| Idea | Result |
|---|---|
| Annealing a route while the toll of a hop rises to four, at other temperatures | 4,566 to 4,710 in 15 settings, against 4,598 |
| Hosting a ring's rotations anew at each shift; other heats, strains and shares of shuffles | Within the noise, or worse |
| A ring of one period | 10% more |
| Finding the blocks that repeat in a mixed circuit (`f8f9dec7`) | It gained nothing, and its test fails. My guess is that blocks on the same qubits share their mixers' products, and so count as one. |

## The roofline

A round needs about one `cx` for each edge, so 126 on that graph, against 163.5. A step of the scout still takes 1.2 µs, against [about 0.4](scout-speed.md),
and that factor would be worth about 5% of such a ring. Under a coupling, 60% of a short trek is the search for blocks not seen before.
A ring has one core, and its proof takes 70 to 900 steps for each old `cx`.
