# The scout again, with a prover

**Problem.** Walks stall. Ten more seconds on 500 cx of each of eight finished results removed nothing from seven of them. An earlier
[scout](scout.md) without proofs had reached further, and was removed because nothing could prove its results.
[Now something can](shared-provers.md).

Figures are single runs on a machine at a load of 40 to 90. *Pieces* are 500 to 1,500 cx from the middle of what `b029919` leaves after 30 s.
The mean cut of a set of pieces differs by about 0.3 points between seeds, so smaller differences say nothing.

## The kernel

It keeps only entanglers and rotations, each port with an axis. A step takes three to five entanglers on three wires, and draws another
path between the same two of the 6,720 frames. Rotations and entanglers to other wires are guests that the path must host. Each
entangler has a time, so no step looks for cycles.

The paths for each kind of block are found once and remembered. With a plain depth-first search that took nine tenths of the time. A table of
the shortest way to a frame *by way of* each product prunes it, and neighbours with one axis count as one guest.

| Change | Mean cut of pieces | Kept |
|---|---|---|
| Paths may end on permuted wires | 2.1% → 4.6%; with the cost of undoing that, 2.4% → 3.5% | yes |
| Some steps add an entangler | 2.05% → 2.67%. None pays below 400 steps for each cx. | yes |
| A block of CNOTs stays one | 3.9% → 4.95%; 4.4% → 5.1% | 85% of treks |
| A level step is held back for each change of axis that it adds | 5.4% → 5.9% | yes |
| Entanglers whose blocks have had no other way are drawn less often | 5.05% → 5.25%, in 15% less time | yes |
| Blocks of four, not mostly three | 5.7% → 5.9% | yes |
| Four short treks in place of one long | 5.7% → 5.1% | no |
| Rotations jump to any place that holds their product, by hashes | 5.1% → 5.2% | no |
| Count swaps, or swaps and misplaced wires, while undoing the permutation | level or worse than misplaced wires alone | no |

The first surprised me most. On three generated results, 20,000 steps for each cx removed 2.5% with permutations, and nothing without.

| Steps for each cx | 100 | 400 | 1,600 | 6,000 |
|---|---:|---:|---:|---:|
| Mean cut (the last on other pieces) | 1.5% | 2.4% | 3.5% | 5.7% |

**The roofline.** A step that writes a block reads about 25 ports of 16 bytes, one after another, looks one key up, and writes about 15.
All but the look-up is in the second-level cache, so about 120 ns would be the floor. Half of the steps only move one entangler.
A step took 450 to 800 ns on the loaded machine, and in short runs half of that went to blocks not seen before. I stopped there: twice the
speed is worth about half a point. From a twentieth to half of its blocks move, where one try in thirty of a walk does.

## Why it stops at a few percent

Most results have about one cx for each rotation that is no Clifford gate: 1.03 for `bwt_n21`, 1.04 for `shor_rsa_n34`, 0.98 for `mcx_noaux_n60`.
Each rotation needs its product on some wire, so those are pinned, and only fewer rotations would help. The scout knows no identity at π/4.
It gains 0 to 2% on Toffolis, and 5 to 10% where the ratio is higher or layers commute.

On sparse layers the permutation is the catch. 100 qubits with four edges each go from 3,575 cx to 3,430, and undoing the permutation
takes 130, because most pairs of wires never meet. A second half that mirrors the first would need no undoing. That is not built.

## Under a coupling

I expected little, and it is where the scout gains most. With 300 steps for each cx and nothing else, a routed `givens_n16` went from
15,843 cx to 8,161, where 30 s of `b029919` leave 10,220. On five results of the router it took another 2 to 29%. Few ways are
allowed, so longer blocks and five times the heat pay. At first I threw away the ways that took a guest off the device. Telling the search
where each guest may go gave 18.5% for 17.3%.

## Periods

A region grows around an anchor, and a copy grows at each place that looks alike, until it differs or runs into another copy. The copies pool
their time and share one proof, which is replayed where angles differ. The size is the one at which the logarithm of the pooled time, less the
borders, is highest. One trek of 2.5 million tries took 9 cx off each of 98 copies in `bwt_n21`.

I had planned on more from periods. But walks already place each win everywhere, so periods are as stalled as anything, and a night gives
each cx about 100,000 steps without pooling. They matter on large circuits in short runs. A lemma with angle variables would save the replays, but
lemmas are made only when a library loads.

## Regions

On six circuits, windows as walks grow them, slices of time, and slices on a few followed qubits gained at the same rate within the noise,
and on four, 500 to 900 gates gained 1.5 to 4 times as fast as 150 to 250. So there is one way to grow a region, and it is large.

## Sharing the time

Walks, near scouts and far scouts each keep a fading count of gain and tries, and get time by the square of their rates, with a floor.
Treks are so long that one pass takes about a third of the time left, within half to ten times all the search before. Against always half,
on eight circuits for 12 s, that was level: QAOA gained up to 5%, and two larger circuits lost 1%. It was kept because it writes fewer proofs,
which a crowd's replicas could not keep up with. Seven other settings of heat, blocks and strain were all within the noise of two seeds.

Two first attempts did harm:

- The scout began at once, and walks no longer aged the tile. So the Pauli network stage came late or never, and two tests failed. Treks now age and wear it.
- A far scout spoils what a circuit repeats. It now waits until the other two need 4,000 tries for a gain.

## Whole runs

`regraft optimize FILE --time 60s --threads 1` (30 s for the layers) on 32 quiet cores, three alternating runs. The new build also has the
mirror, control and network work of the same days. The scouts removed 17,700 to 21,200 of the 39 circuits' cx in half of the time, some of which
walks would have removed. No plan went unproved.

| cx left | `b029919` | `6dc0a82` | Aim |
|---|---|---|---|
| 39 circuits from public generators | 513,885; 514,955; 530,061 | 501,412; 494,551; 495,047 | 10% fewer: missed |
| Four QAOA circuits | 10,360; 10,362; 10,339 | 10,212; 10,163; 10,147 | 9,400: missed |
| of them, six edges for each of 24 qubits | 1,275; 1,272; 1,250 | 1,173; 1,122; 1,125 | |
| of them, three edges for each of 200 | 4,224; 4,226; 4,226 | 4,224; 4,227; 4,226 | |

Three of the 39 are a chain, a line and a grid, which now stay on their pairs by default. That costs 13,100 cx: `dtc_n100` and `surface_d11`
lose nothing at all. With `--coupling all` one run left 20,619 in the three, against 20,865 in the release's median run. `qftmult_n32` is 3 to 4% worse
(1,261 to 1,272 against 1,225), and I did not find why.

Twelve small circuits from Qiskit, ten of which I also tuned on, kept 7,209 cx after 40 s each, against 7,651. After 3 s each on an overloaded
machine they kept 8,485.

**One-qubit gates can rise.** The prover pushes Paulis and quarter turns to the ends of each rewrite, and walks clear them only late. After 20 s,
`adder_2048` had 62,096 gates against 52,422, and `multiplier_n400` 184,098 against 150,566. Over the 39 circuits there are 1 to 4% fewer.
