# Pauli networks on the device

## The problem

Under a coupling the [network stage](pauli-networks.md) was off. The router plans a free network and then routes it, so the planner
picks its entanglers without knowing what they will cost. I expected a planner that knows the device to beat that on all chemistry.
**It does not.** It wins where rotations have no pattern, and on Clifford stretches.

## The design

- A rotation's length is that of a Steiner tree of its factors: one entangler for each edge, and one more for each empty wire on the way.
  A minimum spanning tree of their distances stands in for it, since some one entangler always shortens that.
- A swap is only a Clifford operation here, so nothing is unrouted. The plan competes with the routed gates by count.
- The closing brings one wire home at a time, always one that the others can do without.
- The proof's residual joins any wires, and no diff may. So each instalment ends with a *landing*: greedy gates that close the network on
  the device, and that the next instalment takes in again. They add 2 to 13% to its steps. One wide plan serves all instalments.
- A proof can join only wires that some gate leads between. The planner's device grows as the old gates join wires, and a pair that
  cancels ties them until the end. Without ties a proof on 16 qubits stalled in its second instalment, when a swap and its inverse had cancelled.
- An old swap goes straight among the residual's swaps: 36% fewer steps on random products on a line, 25% on a phase layer on a grid.

## What it gains

`regraft optimize --coupling --time 50s --threads 1`, three alternating runs on a quiet machine, all verified. The router runs in both.
The second column also has the probes and the faster beam of [the other entry](pauli-networks.md#a-molecule-that-was-a-network-already).
The first five are generated and routed by Qiskit's SABRE. The first two played no part in choosing the rotations' weights, but the
closing's were chosen on the first.

| Circuit, device | cx in | Stage off under a coupling | On |
|---|---:|---:|---:|
| Clifford, 4 × 4 | 5,745 | 182 to 198 | **138 to 143** |
| Clifford and T, 3 × 4 | 6,431 | 967 to 996 | **787 to 808** |
| Random products, line of 12 | 12,248 | 4,238 to 5,420 | **3,393 to 3,431** |
| QAOA of order 2 to 4, line of 12 | 11,694 | 2,078 to 2,212 | 2,001 to 2,193 |
| UCCSD, 4 × 4 | 37,997 | 4,760 to 5,054 | 4,627 to 4,804 |
| `h2o_bk_n14_grid4x4_tket_cx` | 22,952 | 4,950 to 5,300 | 4,953 to 5,066 |
| `h2o_bk_n14_hex3_cz` | 32,606 | 9,677 to 10,591 | 9,608 to 10,773 |
| `uccsd_n8_hex3_cz` | 5,352 | 1,166 to 1,184 | 1,153 to 1,188 |
| `stateprep_n12_hex3_cz` | 7,329 | 5,817 to 5,835 | 5,804 to 5,867 |

The stage comes late, so a short run may not reach it. Three threads on a busy machine left 5,679 of the random products in 30 s,
and 3,705 in 70 s.

Plans alone, before any walk, against the router's whole result at 30 to 40 s. Single runs.

| Circuit | Beam of 4 | Beam of 64 | Router |
|---|---:|---:|---:|
| `h2o_bk_n14_grid4x4_tket_cx` | 8,216 | 6,711 | 6,059 |
| `givens_n16_line16_l1_cx` | 12,393 | 10,460 | 7,533 |
| `qpe_trotter_n14_line14_basic_cx` | 7,929 | 6,583 | 4,528 |
| `qwalk_n12_hex3_l1_cx` | 14,220 | 12,382 | 7,903 |
| `grover_mqt_n11_hex3_tket_cx` | 27,200 | 22,404 | 15,682 |

On 32 qubits and more it is far behind: 36,651 for `qftmult_n32`, which comes in with 10,088, and 81,617 for `qrom_1024x16`, with 67,335.
My reading is that the frame drifts, since filling an empty wire costs no more than clearing one, while swaps keep every product short.

## Before the router or after it

634af07 also built a network in the first pass, if that left under 40%. Random products then reached 3,502 in 20 s, against 6,683. But
a phase layer on a grid ended at 1,421, against 1,345, because neither the router nor the scouts get out of a built network. And UCCSD was at
11,047 after 20 s, against 7,724, since the proof had to take in every swap. After the router the stage can only gain, so 807243b took that out.

## What failed

| Idea | Result |
|---|---|
| Also scoring a rotation by its number of factors, against the drift | 19 to 44% more entanglers; with the sign reversed, 2 to 8% more |
| Entanglers that shorten no next rotation, if the score sets a record | 1% fewer, in twice the time |
| Shortening any rotation that is nearly the shortest | Level with a narrow beam. A beam of 64 put rotations off, and needed 90% more. |
| A closing that may take any entangler that sets a record | 349 on a Clifford operation on 4 × 4, against 182 without, and six times slower |
| Tuning the weights for each circuit, by a random search on its first third | Nothing clear in 10 s |
| A free network that prefers each wire's latest partners, so as to route better | At best 1% fewer once routed on a grid or a line, and up to 23% more |

## A panic

A plan that is cut is replayed with fewer rotations in view, and so on a device that may lack an entangler's pair. e700201 mended that by
inference. With it taken out, one of 20,000 random plans panics, at the check that some rotation in view waits for no other; with it, none does.
That seed is now in the tests. The test on a line leaves 291 to 324 cx over ten seeds, against its limit of 360.

## What is left

Fan-outs of a table, Fourier ladders and QAOA on large devices cost three to eight times their free count, and are too wide for this.
They need a planner that keeps a register in place on the device, and builds only its linear network along trees.
