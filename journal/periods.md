# Periods: a ring and a mirror

**Problem.** QAOA and Trotter steps repeat, so a search of two periods could serve them all. The scout's [copies](scout-with-proof.md) did not do that: they
must be alike gate for gate, which braids and walks soon spoil, and each copy must undo its own permutation. On sparse graphs that costs all
that permuting gains. Half of a circuit of 100 qubits went to 1,417 cx with its permutation kept, and to 1,537 with none.

Figures are single runs on a busy machine, unless said.

## Products, not gates

Braids, parity networks and fans move every cx, but leave each rotation's Pauli product as it was. So periods are found by counting equal products,
by hashes, and angles and spelling do not matter. A *skeleton* of entanglers then takes the rotations greedily, each as early as it can be, which is never worse.
That one routine tests a guess before any search, places the result, and tells what is left over. Whatever is left stays on the old gates,
where a cold trek cancels the rest. So odd periods, ragged ends and a last Clifford operation need no code of their own.

Walks merge quarter turns into rotations, which changes all later products. So this is a stage of the first pass.

| Shape | |
|---|---|
| **Mirror** | Layers that commute within themselves read the same backwards. Half is searched, and may end in any frame. The other half is its reverse. |
| **Ring** | Two periods are searched, and cut in another place 24 times as they cool, so no seam stays. The pieces that have moved, without their rotations, shrink to an entry of about one cx for each qubit. |

With 8 million steps, from the input:

| | Mirror alone | With a ring, 3 cuts | 8 cuts | 24 cuts |
|---|---:|---:|---:|---:|
| 24 qubits, six edges each, 30 rounds | 2,817 | 2,733 | 2,724 | 2,741 |
| 36 qubits, seven edges each, 30 rounds | 5,580 | 5,544 | 5,472 | 5,434 |

A ring must stand for eight periods to make up for its ends. It also works under a coupling, without permutations, unless a router has moved the qubits.

## What it gains

The whole program on one core. These also have the [faster scout](scout-speed.md).

| Circuit | cx in | Time | `7cfa0ad` | Now |
|---|---:|---:|---:|---:|
| XY model, triangular lattice, 24 steps | 5,376 | 20 s | 3,263 | 2,736 |
| 3-SAT QAOA, 20 qubits, 20 rounds | 12,000 | 20 s | 4,584 | 4,254 |
| Random products on three of 16 qubits, 25 steps | 8,000 | 20 s | 6,105 | 5,658 |
| QAOA, 40 qubits, density 0.3, 20 rounds | 9,120 | 20 s | 5,952 | 5,628 |
| Ising chain with second neighbours, 60 steps | 7,200 | 20 s | 4,734 | 4,580 |
| Heisenberg model, triangular lattice | 6,720 | 20 s | 3,360 | 3,360 |
| QAOA, 36 qubits, seven edges each, 30 rounds | 7,560 | 90 s | 5,520 | 4,974 |
| QAOA, 100 qubits, six edges each, 60 rounds | 36,000 | 90 s, and now 40 s | 31,707 | 30,994 |

A Hubbard model of 24 qubits is taken for routed, and goes from 5,359 (20 s) to 5,045 (30 s). With no coupling the search alone reaches 3,638.

The four QAOA circuits of `layers`, 30 s, three alternating runs on a quiet machine:

| | `7cfa0ad` | `3b03d04` |
|---|---|---|
| Three edges for each of 200 qubits | 4,222; 4,228; 4,226 | 4,168; 4,175; 4,168 |
| Four for each of 100 | 3,548; 3,555; 3,550 | 3,465; 3,460; 3,455 |
| Five for each of 50 | 1,251; 1,250; 1,272 | 1,231; 1,241; 1,234 |
| Six for each of 24 | 1,136; 1,119; 1,126 | 1,120; 1,115; 1,119 |
| All. **The aim of 9,400 is missed.** | 10,157; 10,152; 10,174 | 9,984; 9,991; 9,976 |

At `e961fb3`, which gives the search less of the time, one run on the busy machine left 10,020.

With four workers for 25 s, only one searches the periods. That took the circuit of 36 qubits to 5,233, against 5,731 for `7cfa0ad`. But 150 rounds on 100 qubits
have too little time for a ring, and ended **higher**: 79,687 against 79,118. I did not find why.

I doubt that any search of entanglers reaches that aim. On a graph with no short cycle I found no gain but the braid's, one cx for two qubits at each mixing.
That leaves 4,200 and 3,600 of the two large circuits, and their few cycles give the rest. Two rounds on 50 qubits went from 441 cx to 433 with twelve times
the steps, and on 24 from 203 to 196.

## What went wrong first

| Fault | Remedy |
|---|---|
| Phase estimation repeats its products in blocks. Its first two periods passed the test, and 37 s of 60 gained nothing. | The old gates must host nine tenths of all rotations, and a slice that gains nothing ends the stage. |
| The old gates hosted some early rotations by chance, and the annealed ones did not. Those held up all the others. | The same test after the gates have cancelled, and after the trial |
| The Hubbard model's proof took 1.6 million steps in one run. Another run gained nothing at all, most likely from the limit of 2.1 million. | Slices are half as large where products are long. |
| A Heisenberg lattice had all its gain after a moment, and showed it after 15 s. | A short trial. If annealing adds nothing, the search soon ends. |
| In a short run the pieces that had passed the seam had 3 to 9 steps each to cancel, and a dense graph ended above its start. | They get 80, and a short search moves the seam less often. Below 10,000 steps for each cx, a ring must be a tenth ahead after its trial. |
| On a crowded machine the last slice came too late to be checked, in two runs of 15 s out of four. | The search takes two thirds of the stay, not four fifths, and keeps more for its proof. |
| That trial kept its seam, so it was behind a braid and gave up. | It moves the seam too. |
| A slice that starts within a braid must end on a permutation anyway, and its mirror cost 3%. | No mirror there. |

## What is not built

- **One proof with angle variables.** A lemma has at most 32 gates, and is fixed when a job starts. The proof is one rewrite for each slice of up to 11,000 cx, at 50 to 200
  steps for each, which is a few percent of the search's time.
- **One search for many workers or slices** (for slices, see [one ring](one-ring.md)). Each slice searches its own ring, and pays about two cx for each qubit at its ends. With 15 ms a gate, a
  ring has hundreds of thousands of steps for each cx anyway. With 1 ms or less, large sparse circuits gain little.
- Periods on other qubits, or whose Clifford operation is not the identity, are left to the scout's copies.
