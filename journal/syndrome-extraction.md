# Keeping syndrome extraction

## The problem

Five rounds of a distance-5 surface code came back with distance 1, a valid proof and exit 0. A flag's two `cx` cancel, so it lost both.
The [parity-check stage](parity-checks.md) was built to do the first, and walks, the scout and linear regions do it too.

## The mechanism

| Option | |
|---|---|
| A guard in each stage | Some 25 stages, walks, the scout and the router would each need one, and so would the next. Not built. |
| Barriers around each gate | Doubles the gates and changes their numbers, so the proof would be about another circuit. Not built. |
| Lower the gates into fences in the reader | `verify` would need the option, and earlier proofs name the lowered input. Not built. |
| **Replace each gate by a fence in what is stored and searched** | Chosen. |

The fence's angle says which gate it is, so the stored circuit is all that `fetch` needs, and no record has a new field. Replicas refuse a diff that
consumes a fence. Gates keep their numbers, so the proof is one about the true input and the checker is unchanged. The client puts the gates back before it spells the result.

A circuit's cost counts such fences as their gates, so that `status`, the progress line and the report agree. I first let everything use that cost.
The steward took it for its number of gates to lease, and panicked on any such circuit of more than one tile; my tests had only small ones. Tiles
and the search now count unheld gates, and a code with nothing else in it ends as exhausted: `surface_d11` in 2.5 s.

A cheaper result that is already in the output folder stays only if it has the held gates.

## Finding the gates

| Version | What was wrong |
|---|---|
| Only Clifford gates on the wire of a qubit that is reset or reused, or that measures a parity | It held all 30 `cx` of `ipea_n2`, whose rotations are on the other wire. |
| A partner's rotation between two gates with it counts too | `ipea_n2` ends at 7 again. |
| A call has its subroutine's effects | Before, nothing of Stim's colour code was held in OpenQASM 3, where every measurement is a call. |
| A second pass follows swaps | A surface code's round on a heavy hexagon: 219 of 293 held, for 189. |
| **Judge by the angles between the axes that gates couple**, not by each run of one-qubit gates | From level 2 Qiskit splits rotations around `cz`. That had left 240 and 298 of a surface code's 400 held. Now all are. |
| Gates in a row that come to one count as one | In `rzz` or `rxx`, as ion traps run it, each gate lowers to two `cx`, so a fresh ancilla seemed to meet every qubit twice. One round of Steane's code lost all six flags: 36 gates became 24. |
| A qubit whose first and last gate are with one other is a flag or a bridge | A flag on one data qubit lost both its gates. Bridges and a heavy hexagon's checks were not held without a reset. |
| The passes also tell of measurements in boxes and loops, and of a device's own, such as `measure_2` | A flag that was read out so lost its gates. |

I expected only the first row to be needed.

Tried: Stim's rotated (both bases) and unrotated surface, colour and repetition codes at distance 5, in one round (two for the colour code) and five, with and
without resets, in `cx`, `cz`, `ecr` and OpenQASM 3; and Steane's code with flags, on reset, reused and fresh ancillas. At 1M tries:

| Of 71 unrouted circuits | `d82d189` | Now |
|---|--:|--:|
| List their two-qubit gates as the input does | 0 | 71 |
| Verify | 71 | 71 |

Routed by Qiskit onto a heavy hexagon, the surface code is held whole at levels 0 and 1. At levels 2 and 3 four fifths are held, and 2.5% of its gates go.
Steane's code with a rotated data qubit has 669 of 732 held at level 0, 294 of 417 at level 1 and only 58 of 220 at levels 2 and 3, where it loses 35.

## Cat states and blocks

A cat state with no reset got a sign of its own. A further pass takes the gates in a row on one pair for what their matrix is: a controlled Pauli operator, a swap or both, between one-qubit gates.
So a rotation that a router has split around a swap goes with its own qubit. The passes' findings are joined, so nothing is held less.

| Steane's code, compiled by Qiskit | `cx` after lowering | Held before | After |
|---|--:|--:|--:|
| One round with verified cat states, in `cx`, `cz` or `ecr` | 54 | 24 | 54 |
| The same in `iswap` | 216 | 0 | 216 |
| One round with flags, in `iswap`, at levels 0 and 1; 2 and 3 | 144; 96 | 0; 0 | 144; 96 |
| Three rounds on rotated data, routed at level 2, two seeds | 220; 208 | 91; 103 | 115; 166 |

In the last row the pass finds all 18 measured stretches. The other gates are swaps that move no ancilla during its check.

| Public circuits | Held before | After |
|---|--:|--:|
| Ten of QASMBench | 6 | 6 |
| 125 with 2,289,364 two-qubit gates, and every qubit measured at the end | 11 | 11 |
| The same with every qubit also reset at the start | 29,852 | 29,874 |

With a reset as a sign in the new pass too, the last was 39,742. Skipping the pass where the first finds no Clifford stretch lost `iswap` at levels 2 and 3, so it ends instead once every qubit has had a rotation.
Finding the gates of all 125 takes 2.1 s where it took 1.0 s, and with resets 4.8 s for 1.7 s, on one busy core.

Those figures, and the ones below, are from before [routed codes were held whole](bugs/syndromes-not-recognised.md).


## False positives

146 public and generated circuits with no measurement and 2,036,173 two-qubit gates:

| With | Circuits named | Gates held |
|---|--:|--:|
| Every qubit measured at the end | 1 | 2 |
| Every qubit also reset at the start | 21 | 33,693, or 1.7% |

25,863 of the latter are four circuits of Clifford gates alone. A reset at the start could count for nothing, but then one round with cat states would lose its protection,
and a lost gain is named in the summary where a lost distance is not. Of ten QASMBench circuits, `qec_sm_n5` is named rightly, and `shor_n5` for two `cx` that nothing removes.

## What the default costs

3M tries, 1M for QASMBench, one run each, since tries repeat.

| Two-qubit gates | In | `d82d189` | Now |
|---|--:|--:|--:|
| 39 public circuits | 1,062,884 | 750,481 | 756,416 |
| Of them `surface_d11` | 9,680 | 3,745 | 9,680 |
| 18 routed ones | 334,567 | 216,060 | 216,060 |
| Ten of QASMBench | 934 | 391 | 391 |
| `generate --circuits 30 --gates 1M --seed 4711` | 466,043 | 247,615 | 247,615 |

Only QASMBench and `surface_d11` have measurements. A circuit without any is not looked at.

## The parity-check stage

It stays, for `--syndromes free`. On its own pairs `surface_d11` then ends at 3,629 in 10 s on four cores, and the stage earns 5,607 of the 6,051;
before it was built that circuit lost nothing. Held checks are fences to it, so it needs no switch.
