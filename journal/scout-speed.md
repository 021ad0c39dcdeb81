# A faster scout, and longer treks

**Problem.** At 15 ms a gate the scout takes two thirds of the time, and its gain grows with the logarithm of its steps. Ten pieces of
600 cx from generated, chemical and random circuits, with the permutation left free:

| Steps for each cx | 200 | 1,000 | 5,000 | 25,000 |
|---|---:|---:|---:|---:|
| Mean cut | 4.0% | 6.1% | 7.8% | 9.6% |

So five times the speed is worth 1.75 points. Unless said, figures are single runs on a machine at a load of 30 to 70, where a miss of the
second-level cache took 90 to 200 ns. A mean cut differs by about 0.3 points between seeds.

## Tables in place of a memory

A profile showed that 60% of a trek went to searching for the paths of blocks not seen before. The memory was keyed by the guests, and
there are millions of those keys. But the paths to a frame do not depend on the guests: about 470 of four entanglers lead to each of the
1,120 frames up to permutation. So a table holds them all, with a bit for each path, product and position. The guests are then hosted in order on 128 paths
at once, by ands and ors.

| | Steps for each cx | Cut | Time |
|---|---:|---:|---:|
| Search and memory | 1,000 | 6.1% | 7.5 s |
| | 5,000 | 7.8% | 33.7 s |
| A table for each frame, about 60 MB | 3,000 | 7.8% | 17 to 21 s |
| One for each frame up to local Cliffords | 3,000 | 7.9% | 16.7 s |
| with no branch for a guest, and one unit of code | 2,000 | 7.4% | 10 to 11 s |

That is about twice the speed at equal cut. I had hoped for seven times. The first tables spent a quarter of the time waiting for memory.
Under a coupling the search and its memory stay: blocks are longer, and a guest may be barred from a wire, which would triple the tables.

**The roofline.** A block reads about 25 ports, and each is one or two branches that cannot be predicted, at 10 ns for each wrong guess. That
is 250 ns, and 150 more if it is written. A step takes 0.55 to 1.4 µs, by the load: reading is 35%, the tables 35%, of which half is still misses,
and writing 15%. So there may be another factor of two, which is worth 0.75 points.

## Moves and schedules that gained nothing

| Idea | Result |
|---|---|
| A rotation jumps with its gadget to any place where its product lies on two wires (`a4d61c4`) | 9.3% against 9.4% on pieces, and 18.5% against 18.9% on layers. Removed. |
| Reheat 10 to 60 entanglers, quench them, and go back unless they are no worse | 14.1 to 14.8% in eight settings, against 14.3 and 14.7%; 13.5 to 13.9% if it takes most of the trek |
| Merge all rotations about equal products first, however far apart | 8.5% both ways, though a Shor circuit had 15% of such |
| Other heats, cooling curves, strains, numbers of attempts, lengths of block | All within the noise |
| A block passes at most 5 or 8 gates, not 16 | 1.6 and 0.6 points less. So it now passes 28, which gains about 0.3. |

## Whole tiles

Permutations are worth more than speed. On pieces of 2,500 cx, the cut was 8.5% with none, 11.1% with one that is undone, and 12.3% with
one that is kept. Only a wire that a region holds from end to end can be permuted, and a trace showed that regions of 9,000 gates held half of the
qubits so, and cut the others into 500 to 900 stretches. Their proofs took only 30 to 110 steps for each cx, so they could be five times as large.

A far trek now takes up to 48,000 gates. It goes through them in batches that fit the cache. A later hot trek erases an earlier one, so the
last pass gets 65% of the stay, and each before it a twelfth of the next. A crowd's small tiles get 25%, since their seams must move.
At first such a trek starved walks that were still gaining. A shorter one now goes first if they would remove a fifth of the cx in its time. After 12 s, that took
`shor_n18` from 6,095 to 5,468 and a Draper adder from 2,626 to 2,579; `fourier` went from 5,093 to 5,138.

| cx left after 30 s on one core | `7cfa0ad` | Tables | And whole tiles |
|---|---:|---:|---:|
| fourier, non-repeating, 20,000 gates | 5,193 | 5,091 | 4,957 |
| mixed, 60,000 gates | | 13,891 | 13,695 |
| QAOA, six edges for each of 24 qubits | 1,138 | 1,127 | 1,117 |

On a quiet machine the old scout suffers less from its misses, and the gain is smaller. These are three alternating runs of 30 s, and have the
other work of the same day in them. The generated circuits have another seed than those that I tuned on.

| | `7cfa0ad` | `3b03d04` |
|---|---|---|
| fourier | 4,499; 4,498; 4,486 | 4,508; 4,483; 4,472 |
| fourier, non-repeating | 5,132; 5,188; 5,123 | 5,040; 5,053; 5,009 |
| pauli | 2,041; 2,035; 2,069 | 2,018; 2,022; 2,009 |
| pauli, non-repeating | 3,437; 3,446; 3,391 | 3,376; 3,376; 3,406 |
| mixed | 5,318; 5,268; 5,274 | 5,258; 5,349; 5,291 |
| mixed, non-repeating | 5,665; 5,685; 5,613 | 5,652; 5,633; 5,621 |
| `clifford_n100` | 4,599; 4,653; 4,597 | 4,539; 4,531; 4,552 |
| `random_n40` | 4,955; 4,961; 4,950 | 4,941; 4,920; 4,920 |
| `h2o_bk_n14` | 3,070; 2,986; 2,974 | 2,997; 3,016; 3,050 |
| `givens_n16` | 3,042; 3,017; 3,039 | 3,025; 3,042; 3,035 |
| `qaoa_ba_n149` | 1,524; 1,568; 1,516 | **1,575; 1,545; 1,556** |

## What is left

- Four workers on 20,000 gates left 5,103 after 25 s, where one left 4,957 after 30 s. Their tiles are too small to permute.
- Most results have a new rotation after 80 to 98% of their cx: `qpe_n80` 95%, `zzmap_n50` 98%, `shor_n18` 83%, `givens_n16` 80%. No search of
  entanglers can take much from those. Qiskit is ahead on `qpe_n80`, but it drops small rotations by default.
- `clifford_n100` would need about 3,600 cx, but the [proof](pauli-networks.md) of a dense Clifford operation that wide is out of reach.
