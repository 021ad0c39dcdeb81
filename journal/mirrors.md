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
| Probes | Linear, about 170 steps a pair | Built first, and in `7cfa0ad`. Two CNOTs add the difference of a wire's two readings to a dirty edge, and move inwards. They need the halves to be one nest. |
| Rewire every read to one edge for each value, and back | Linear, but reads of one value commute in quadratic time | Not built: an address wire has thousands |
| **Carriers** | Linear, about 400 steps a pair | Built. Any two places that hold one value will do. |

## Carriers

A rule cannot add a qubit, and I had taken it that a proof can only borrow dirty ones. **That was wrong.** Steps may pass through graphs with
cycles. Put two equal CNOTs on one wire, both controls before both targets: between the targets the wire holds `v + v = 0`. The inner CNOT is
a reset. A gate that it controls can be removed in two steps, and it swallows any write just before it. So a clean ancilla, a *cell*, costs
about twelve steps of Clifford lemmas, and gates at any time can use it.

A *carrier* is a cell that copies a wire with one CNOT. Together with a CNOT back that reads 0, that is half a swap, so anything that only reads
the wire can be moved into the cell and out again. One sweep goes back in time:

- The later gate's legs board carriers, and alight beside the earlier gate. The two then cancel as neighbours do.
- A carrier's CNOT that passes a write leaves a copy of it in the cell. The copy's own legs ride until an equal copy cancels it.
- Where the wire holds another value twice, that CNOT rides the other value's carrier. So each write is passed about once.

A planner sees only *families*: versions of a wire whose terms between them cancel in pairs, with `a(b + 1)` read as `ab + a`. It names
events and a goal, and writes no step. It knows no other algebra: `ab` and `a(a + b + 1)` are strangers.

A cell is a stack, and a table that is run again wants a queue. With legs passing each other, one of 512 rows took 3.4 million steps and
fitted no rewrite. Turning the cell over into a second one cut the gates that the steps consume from 9.7 million to 1.4.

**The price: no part of the proof is a circuit**, so a sweep is one rewrite, and a side may have 65,536 gates. A larger mirror loses its inner
dead gates, in rounds that gain less and less: a table of 174,000 gates lost 13,628 so. Taken column by column, as they first were, it lost none.
A table that is run again must fit whole.

## Finding them

Gates are *lifted* from their CNOTs alone. A lemma makes the whole gate and leaves the inverse of whatever was missing beside it, so
merged or oddly spelt one-qubit gates do not matter. These steps stay pending, and reach the tile only under a diff that gains. Their spare
rotations are merged in the same diff, which would otherwise raise the T count and be refused.

| Goal | Finds | CNOTs |
|---|---|---|
| Drop | Equal writes with no live read between, and phases on one value that sum to nothing | 0 |
| Relax | An exact gate, and the one that restores its target | 3 for 6, and 7 for 14 |
| Shorten | The same with three controls, where the tile has T gates to spare | 6 for 14 |
| Inline | Two products that are computed, read by one CNOT and uncomputed | 7 for 9 |
| Split | Two Toffolis with one product and different targets | 4 for 6 |

Gadgets and gates that can simply be brought together cancel first, from the inside out. That takes the unread wires off a Fourier transform.

## Which Toffolis to relax

Relaxing all of them once took a ladder on dirty wires from ten CNOTs a control to twelve, so only lone ones were. **The fault was in
their direction.** Two Margolus gates in a row lose a CNOT each, but only if the control that they use twice is the same. Turned so, the ladder
has eight, which [pairing](toffoli-pairs.md) could not reach. CNOTs left after 8 s on a busy machine, one run each:

| Relaxed | `barenco_tof_10` | `adder_8` | Generated arithmetic | `qrom_part_256x12` |
|---|---:|---:|---:|---:|
| Lone Toffolis, with lone neighbours | 84 | 179 | 8,573 | 6,677 |
| Lone Toffolis | 70 | 170 | 8,414 | 6,706 |
| All | 70 | 158 | 7,454 | 6,933 |
| **All but a table's branches and long stacks** | 70 | 158 | 7,422 | 6,647 |

The last row is from 7 s of a later build. I did not find why later stages miss so much of the arithmetic. A pair costs about 800 tries, and relaxing all of
`multiplier_n400` took 11 s for what phase folding does in under three. So where they would take over a tenth of the time, only those are relaxed that phase folding cannot see.

## Three controls

The usual spelling has 31 gates and a rule's side 32, so no lemma holds one with its copy. While a carrier passes, the product of two
controls goes into a cell, and the rest is a Margolus gate.

The counts by hand used `rc3x`, with six CNOTs. It has eight T gates where the exact gate has none, and [a result may not gain those](rotation-counts.md).
Leaving out the exact gate's last CNOT gives seven with no T gate. That, and only that, is why `grover_3sat` stays 540 above its count by hand.

I had blamed these gates for all that `multiplier_bit` missed. Lifting them gained almost nothing: it also has gates with four controls, built as a
commutator on a borrowed wire. Those are now read as two Toffolis and two `rc3x`.

## Needless controls

Most of what was left in `hhl_n10` and `ae_integral_n12` was Toffolis that had been CNOTs before the circuit was controlled gate by gate.
Between two equal ones, everything has the same control. So the first splits into a CNOT and a Toffoli with an open control, which
commutes with all of that and joins the second. A controlled rotation is not recognised as such. The open Toffoli passes each controlled CNOT
with the word before it, whatever that word is, and the words must come to nothing by the end.

## The rules

Twenty-two equalities were not derived by the bounded search, and are listed. Some served only the probes, and stay because an edition only grows. As far as I can
tell three facts lie behind them that no small rule implies: the identities of rotations by π/4 on four wires and by π/8 on five, and that gates controlled on 0 and
on 1 commute. Halfway equalities could bring the list down to about those. That was not done.

## Measured

The whole program, 30 s on one core each of a quiet machine, three runs in turn, every result verified. Other stages changed too between the two builds.

| CNOTs left | By hand | Probes (`7cfa0ad`) | Carriers (`30e2dc0`) |
|---|---:|---:|---:|
| `adder_phase_n98` | 1,068 | 1,045 to 1,060 | 1,114 to 1,117 |
| `comparator_cry_n81` | 1,878 | 1,876 to 1,880 | 1,876 to 1,878 |
| `draper_add_bit_n41` | 2,393 | 2,390 to 2,437 | 2,410 to 2,438 |
| `gidney_add_sign_n95` | 1,899 | 1,731 to 1,747 | 1,717 to 1,727 |
| `grover_3sat_v16_c64` | 4,995 | 6,767 to 6,833 | 5,532 to 5,533 |
| `knapsack_sum_w16` | 11,873 | 11,991 to 12,024 | 10,660 to 10,799 |
| `multiplier_bit_n32` | 4,236 | 11,576 to 11,627 | 3,760 to 3,791 |
| `qrom_part_256x12` | 6,489 | 6,412 to 6,456 | 6,309 to 6,469 |
| **The eight** | 34,831 | 43,816 to 44,007 | **33,494 to 33,577** |
| Generated look-ups, a new seed | | 12,489 to 12,544 | 11,565 to 11,605 |
| Generated arithmetic, a new seed | | 9,591 to 9,694 | 9,440 to 9,617 |
| `hwb10` | | 16,439 to 16,556 | 16,231 to 16,311 |
| `bwt_n21` | | 75,837 to 77,266 | 76,418 to 78,404 |
| `multiplier_n400` | | 69,727 to 70,904 | 71,327 to 72,756 |

The non-repeating shapes, `hrsmult`, `weightedsum` and `select_hubbard` did not move. Programs that I wrote in Qiskit, 10 s on a busy machine, one run each:

| Computed, partly read and uncomputed | In | `7cfa0ad` | `2b0533f` |
|---|---:|---:|---:|
| A table, run again | 9,188 | 3,921 | 2,315 |
| A table of `rccx` | 5,932 | 3,785 | 2,370 |
| An adder of Margolus gates spelt with `ry` | 2,004 | 1,391 | 372 |
| A table of those | 6,060 | 4,059 | 4,108 |
| Random gates with up to four controls | 4,688 | 3,970 | 3,283 |
| A barrel shifter | 3,620 | 980 | 871 |

## What is left

- **Plain arithmetic is near the counts that I know**: ten CNOTs a bit for Cuccaro's and Vedral's adders, under 15 for a controlled one, six for a comparator.
  Splitting finds little there: in 11 of 14 circuits, under 3% of the exact Toffolis had a match for it.
- **Products that are equal only by algebra.** `weightedsum` computes `csk` and uncomputes `c(s + ck + 1)k`. Proving those equal would take its sandwiches from twelve CNOTs to seven.
- Margolus gates spelt with `ry` are read only once [frames](spellings.md) have respelt them, which a table of mostly plain CNOTs does not set off.
- Mirrors that a tile's edge cuts, and needless controls across gates with three.
- [Pairs](toffoli-pairs.md) and [stacks](stacks.md) keep their own proofs. Carriers take several times their work for a pair, and cannot stack.

## In a run too short for the whole first pass

Two million gates on one core for 20 s ended at 727,558 to 744,822 `cx`, where the release left 594,639 to 607,009. The report's stage times
showed why in part: this stage took 5.7 s of 13 and removed 14,278, while phase folding removed 62,660 in 1.6 s. It must run first or not at all, so it was
then skipped where the tile's share of the time is under 40 tries a gate. Three runs of each, side by side on a busy server:

| Build | `cx` left |
|---|---|
| The release | 593,366; 594,258; 599,095 |
| With the stage always | 756,058; 775,312; 780,986 |
| Skipped in a hurry | 660,842; 711,460; 739,704 |

That closes about a third of the gap. We did not find the rest; the new stages for other spellings (0.8 s) and the deriving of lemmas are candidates. Only this one threshold was tried.
[Budgets for every stage](stage-budgets.md) have since replaced it.
