# Compute, use, uncompute

## The problem

A program computes something, reads part of it, and runs the computation backwards. What the middle never reads can go, and the
Toffolis that stay need only be right up to a phase. Rebuilding eight such programs by hand left 34,831 CNOTs, where search left 55,888.

**The first guess was wrong.** I expected cancellation through commuting gates, on whole Toffolis and with unlimited reach, to do it. A
prototype without proofs took the adder from 7,700 to 5,860, the multiplier from 17,792 to 17,408 and the table from 29,118 to 28,842:
no more than the first pass did already. A dead CNOT cannot reach its image, because gates that stay change its control in between.
The control comes back to the same value, but only because the whole stretch is a mirror. That has to be proved, in local steps.

## Proofs that were weighed

| Proof | Steps | |
|---|---|---|
| Push the dead gate inwards, and let it spawn gates | Exponential in the depth | Each Toffoli raises the degree of what is pushed. A table's flag reaches degree 8. |
| Push the middle outwards | Linear for Cuccaro's adder, since one input of a majority is linear | Special to that adder |
| Reorder a table by columns, subtree by subtree | Quadratic: every leaf passes every other | I estimated 400 million steps for a table of 256 rows |
| A new kind of step in the checker | One | Every step must be an instance of a listed rule |
| **Probes** | Linear | Built |

## Probes

Write `D(w)` for the sum of wire `w`'s two readings, early and late. A dead pair of CNOTs adds `D(w)` to its target. A dead pair of
Toffolis adds `a b + a' b' = D(a) b + a' D(b)`. So everything owed is linear in the differences, with coefficients that can be read off
the circuit. Pushing each debt separately repeats work, which is the exponential. Pooling them needs a place to keep each wire's
coefficient. This is reverse-mode differentiation, and its adjoint variables are qubits.

A rule cannot add a qubit. But steps may pass through graphs with cycles, so any edge of the graph can serve as a dirty one, and a
gate may read a wire early and write it earlier still. A wire's *probe* is the two CNOTs that add `D(w)` to such an edge `y`. Then:

- `u += D(w) b` is `u += y b`, the probe, and `u += y b` again. So a debt becomes a *wrap* around the probe, and nothing else.
- A probe that moves inwards past a pair of writes spawns that same pair with `y` as its target, which the next probes absorb.
- In the middle a probe's two CNOTs meet and cancel. The wraps then cancel from the inside out.

Probes can only be made in twos, so a second set goes inwards with no debts to absorb. A pair that stays costs about 170 steps.
A relative-phase Toffoli leaves two gadgets. Each of those has its control moved to the other half by the same wraps, and they cancel there.

**The price: no part of the proof is a circuit**, so a mirror is one rewrite. At 16,384 gates a side, the table of 256 rows lost only its
inner part, and ended at 7,874 after 4M tries. With room for all of it, it ended at 7,042. A side may now have 65,536 gates. The
ledger's records stay at 12 bytes, with two bits taken from the operation's number. More would crowd the extractor's pool of 16 MiB.
A larger mirror loses its inner dead gates, in rounds that gain less and less. Two of 168,000 gates each had lost 23,090 of about 61,000 dead CNOTs after 6M tries.

One part is quadratic: a dead gate passes the rest of its column to reach its image. That is 2 million steps for 15 columns of 750 rows,
and made attempts that no rewrite could hold. The planner now counts it.

## Finding them

Toffolis are *lifted* from their CNOTs alone. A lemma makes the whole gate and leaves the inverse of whatever was missing beside it, so
merged or oddly spelt one-qubit gates do not matter. These steps stay pending, and reach the tile only under a diff that gains.

Each write starts a new version of its wire, and a hash of the terms added says which versions may be equal. Neighbouring equal writes are
seeds. A mirror grows outwards from one, and the sum of each wire's two versions must stay the same, so it is a single nest.

| First try | What happened | Now |
|---|---|---|
| Each seed is its own mirror | An adder lost one bit a round: 120 proofs and 263,415 steps | Growth follows every wire outwards: 5 proofs and 30,636 steps |
| Relax every mirrored Toffoli | The table ended at 10,879 against 7,042, and a ladder on dirty wires at 12 CNOTs a control against 10 | Only those that share their controls with no other Toffoli. The pairing stages do more with the rest. |
| Merge the spare rotations of a lift later | The diff raised the T count, and was refused | They are merged in the same diff |

## Needless controls

Most of what was left in `hhl_n10` and `ae_integral_n12` was Toffolis that had been CNOTs before the circuit was controlled gate by gate.
Between two equal ones, everything has the same control. So the first splits into a CNOT and a Toffoli with an open control, which
commutes with all of that and joins the second. A controlled rotation is not recognised as such. The open Toffoli passes each controlled CNOT
with the word before it, whatever that word is, and the words must come to nothing by the end.

## The rules

Fifteen equalities were not derived by the bounded search, and are listed. As far as I can tell two facts lie behind them that no small rule
implies: the identity of fifteen rotations by π/4 on four wires, and that gates controlled on 0 and on 1 commute. Halfway equalities
could bring the fifteen down to about two. That was not done.

## Measured

The stage by itself, off and on at `e1085a4`. CNOTs left after 8M tries, one run each:

| Circuit | Off | On | Mostly by |
|---|---:|---:|---|
| `adder_phase_n98` | 3,242 | 1,061 | Dropping |
| `qrom_part_256x12` | 11,745 | 6,703 | Dropping |
| `knapsack_sum_w16` | 17,015 | 13,227 | Relaxing |
| `multiplier_bit_n32` | 11,937 | 12,134 | |
| `hhl_n10` | 34,208 | 24,630 | Controls |
| `ae_integral_n12` | 21,686 | 13,284 | Controls |
| `qpe_trotter_n14` | 3,149 | 1,621 | Controls |
| `hrsmult_n33` | 4,245 | 2,325 | |
| `bwt_n21` | 82,722 | 83,447 | |
| 33 circuits from public generators that nothing was tuned on | 111,553 | 100,079 | |

Four of the 33 hold nearly all of that gain, and one of those is a table that I put in a mirror myself. The worst lost 2.6%. On the project's own
generated arithmetic and look-ups, which undo little, the stage changes the result by under 2.5% either way.

The whole program against `b029919`, alternately, three runs each, every result verified:

| One core each | `b029919` | `e1085a4` | Aim |
|---|---|---|---|
| The eight mirrors, 30 s, on a loaded machine | 55,664; 55,626; 55,679 | 44,198; 44,006; 44,123 | 34,000, missed |
| 32 real circuits, 60 s | 491,604; 493,451; 493,651 | 476,406; 472,910; 473,629 | 10% fewer, missed |

The second row is 4.0% fewer. It includes about 13,000 CNOTs that three lattice circuits now keep, since they [look routed](routed-by-default.md).

## What is left

- **Gates with three controls**, in Qiskit's spelling of 14 CNOTs, end a mirror. One has 31 gates and a rule's side 32, so no lemma can hold it with
  its spawn. I take that for most of what is missed in `multiplier_bit` and `grover_3sat`. Splitting one into four Toffolis on a spare edge, in several rules, should work.
- **Uncomputing by running the same table again**, not backwards. Probes could go back to the start of both copies, but must then show that the table restores its flags.
- Mirrors of Hadamards and rotations, such as Draper's adder; mirrors that a tile's edge cuts; and Margolus gates spelt with `ry`.
- **Multiplexed rotations cannot be done.** `mcry_table_n9` has 256 rotations with eight controls, spelt with quarters of their angles. The form with 256
  CNOTs needs 256ths of them. A rule's right side has only whole multiples of the angles on its left, so no proof can make those.
- **Wide controlled gates** such as `mcx_noaux_n60` would need another construction altogether, and I found no chain of local steps to it.
- Sorting the terms of an oracle needs two mirrors to commute though they share spare wires. Not built.

## In a run too short for the whole first pass

Two million gates on one core for 20 s ended at 727,558 to 744,822 `cx`, where the release left 594,639 to 607,009. The report's stage times
showed why in part: this stage took 5.7 s of 13 and removed 14,278, while phase folding removed 62,660 in 1.6 s. It must run first or not at all, so it is
now skipped where the tile's share of the time is under 40 tries a gate. Three runs of each, side by side on a busy server:

| Build | `cx` left |
|---|---|
| The release | 593,366; 594,258; 599,095 |
| With the stage always | 756,058; 775,312; 780,986 |
| Skipped in a hurry | 660,842; 711,460; 739,704 |

That closes about a third of the gap. We did not find the rest; the new stages for other spellings (0.8 s) and the deriving of lemmas are candidates. Only this one threshold was tried.
