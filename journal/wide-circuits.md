# Why more time gave wide circuits a worse count

**Problem.** A mixed circuit of 600 qubits kept 26,046 `cx` after 53 s of search, and 26,811 after 93 s. Its far treks gained less than half as much in the longer run.

`benchmarks/programs.py` makes such circuits with no code of `regraft generate`. *Sweeps* are the search alone, by processor time, on 32 otherwise idle cores: five mixed circuits of 25,000 to
100,000 gates from both generators, and 16 others, eleven of them public. They give the mean change in the `cx` left, from one run of each. Such a mean is uncertain by about 0.2 points. Their results were not verified.

## The cause

A trace of each far trek on 100,000 mixed gates and 588 qubits, in a run of 20 s:

| Trek | `cx` | Steps for each | Heat | Removed after a twentieth | At best | With the permutation undone |
|---|--:|--:|--:|--:|--:|--:|
| First | 7,669 | 100 | 0 | 202 | 299 | 222 |
| Second | 11,038 | 140 | 0 | 336 | 623 | 446 |
| Third | 10,374 | 710 | 0.039 | −48 | 204 | 50 |

1. **A longer trek was hotter, and heat melts more than the trek has time to find again.** It pays in a molecule, and costs in the Fourier transform beside it. A result was taken or dropped whole.
2. **Slices missed gates.** Each grew from one point, so they overlapped, and the one long trek had half of the circuit. Up to six in seven of their wires were held, though no path came back to many of them.
3. **The quickest gain came late.** A cold trek of 20 steps over a whole circuit removed 365 `cx` in about a second, after a search that had come down to 60 a second. The far scout waited for 64 tries a gate and for slow walks.
4. **The end of each stay was lost.** 350 tries were kept for the proof of each `cx`, which takes about 15. Treks began there, and were cut to no steps.

One trek over a whole searched circuit, with 10,000 steps for each `cx`, and the `cx` that it removed:

| Part of the earlier heat | 0 | 0.15 | 0.4 | 1 |
|---|--:|--:|--:|--:|
| Mixed, two circuits | 924; 385 | 954; 417 | 878; 387 | 826; 389 |
| Mixed, 1,000 qubits | 336 | 328 | 233 | 141 |
| Fourier | 247 | 221 | 197 | 173 |
| Look-ups | 154 | 174 | 185 | 115 |
| QAOA | 208 | 246 | 232 | 192 |

## Each change by itself

At 0.5 ms a gate:

| Change | Mixed | Others |
|---|--:|--:|
| *Sifting:* the old and the new circuit meet wherever an edge holds the same products, and each patch between is taken from the cheaper | −0.57% | 0.00% |
| A *tour:* the whole tile, or convex legs that miss no gate. It began at 48,000 gates here, and begins at 20,000 now. | −0.49% | +0.46% |
| Only wires that a path comes back to are held | −0.07% | +0.21% |
| A fifth of the time for the proof | −0.33% | +0.15% |
| No heat | −0.50% | +0.60% |
| All but the last | −0.85% | +0.18% |
| All, and the far scout joins at 12 tries a gate | −1.02% | +0.76% |
| and a trek may have 30 steps for each `cx`, not 100 | −0.99% | +0.74% |
| The same, with 0.3 of the heat | −1.01% | +0.14% |

With no heat, `shor_n18`, `select_hubbard_8x8` and a molecule keep 3 to 8% more. At 1.5 ms a gate, with a quarter of the heat:

| | Mixed | Others | Both, after a quarter of the time |
|---|--:|--:|---|
| **Each trek is as long as all search before it** | −0.97% | −0.01% | −0.6%, −0.6% |
| and a method's least share is 0.05, with half the memory | −1.00% | +0.05% | −1.1%, −0.7% |
| and **heat is drawn from a third to three times** that | −0.88% | −0.47% | −0.6%, −1.5% |
| or heat grows with the `cx` for each rotation | −0.86% | −0.23% | −0.9%, −1.1% |
| or near treks keep all their heat | −0.78% | −0.36% | −0.9%, −1.2% |
| or treks are twice as long; half as long | −0.84%; −0.72% | +0.11%; −0.12% | |
| or nothing is sifted | −0.71% | +0.04% | −1.1%, −0.8% |

The bold rows are kept. The least share and the memory are as they were, and so are the 100 steps. The kept mix was not swept again. Each row with *or* changes the second.

So cool treks need not be one long one. Doubling lengths end no worse than a last pass of 82% of the stay, and never hold more than half of the search unsaved.
Sweeps under a coupling and the kernel for QAOA do melt what they are given, so they keep their one long pass, which saves nothing until it ends.
`bwt_n21`, which repeats, is 1 to 3% worse in most of these rows, and `shor_n18` 2%.

## On a cluster

`benchmarks/batch.py`, with two batches of 30 programs and 470,000 gates. These builds had neither the kernel for QAOA nor the lean lap. Every result verified. The counts are of the unrouted circuits, and runs differ by about 300.

| | First batch | Second batch |
|---|---|---|
| Four workers, 150 s: before | 83,133 | 83,300 |
| With doubling treks, and a least share of 0.05 | 82,817 | 82,889 |
| 32 workers, 22 s: before | 84,264; 84,146 | 84,386; 84,442 |
| With doubling treks, and a least share of 0.05 | 84,149; 84,613 | 84,308; 85,514 |
| With the earlier share, and no trek once a lease is over | 84,415; 83,564 | 84,751; 84,709 |

**So a crowd gains nothing, and eight times the cores still leave 1.5 to 2% more.** Its tiles have 1,000 to 3,000 `cx`, whose borders take a good part of a trek's gain, and it searches for only 17 s of the 22.

A worker stayed for as long as a trek was under way whenever it looked. With short gaps between treks, one gave 18 s to a circuit that had stopped gaining after one. Now no trek begins once the lease is over.

**The large circuits still get too little.** The 18 circuits of flat families have 37% of the gates, a fifth of the late gain, and 180 to 280 s of the 550. I did not find all of the cause. By reading, a crowd can grow only as fast as its
long treks end, since a newcomer needs room, and one that is turned away goes back to its small circuit for another trek. Four runs each, as the mean of both batches:

| | `cx` left | Seconds for mixed circuits and QAOA |
|---|--:|--:|
| As kept | 84,360 | 224 |
| A worker renews an old quote before it moves, a steward discounts treks under way, and keeps room for a second worker | 84,584 | 244 |
| and assumes a quarter of the gain for a stalled circuit | 84,561 | 217 |
| and treks are three times as long | 84,633 | 245 |
| or eight times, and twice as hot | 85,207 | 219 |

None is kept. The commit "Go back to the earlier quotes" takes out the second row. Larger tiles, stays of twice the share, and tiles sized for the fair crowd gave nothing in two runs each.

## On batches that had no part in tuning

Seeds 7 to 10 of `benchmarks/programs.py`, each build with its defaults, both with the kernel for QAOA and the lean lap. Every result verified. These are the `cx` left in the unrouted circuits, and each figure is one run.

| Seed | 7 | 8 | 9 | 10 |
|---|---|---|---|---|
| Four workers, 60 s: before | 89,096; 89,535 | 83,488; 83,416 | 82,290 | 86,992 |
| After | 88,558; 88,554 | 82,712; 82,825 | 81,155 | 85,838 |
| 32 workers, 22 s: before | 88,417 | 82,893 | 80,812 | 86,204 |
| After | 88,519 | 82,773 | 81,263 | 86,192 |

Four workers leave 1.0% fewer. Four fifths of that is in QAOA, which gets a third more of the time, and the mixed circuits keep 0.5% fewer. A crowd is level.
Routed circuits are level too, but for one run of four workers that kept 12,055, against 10,827 to 11,124.

## What failed

- **Pieces, with time by their recent gain.** On four mixed circuits, 200 steps for each `cx` removed 1,396 with the circuits whole, and 1,166 in pieces of 1,000 `cx`. A pilot and time by its gain removed 1,145.
  Borders cost more than aiming gives. Aiming within one trek is not tried.
- **A price on the permutation from the start** was level with undoing it at the end. With it kept, those circuits would lose another 0.6 to 1.6%.
- **I expected the planners to miss blocks in a mixed circuit.** Its 29 calls, each searched alone, kept 8,319 `cx`, and the whole 8,348.
