# Choosing the 8,000 rules

**Problem.** The library is the annealer's set of moves, so it decides how many `cx` go in a given
time. The first built-in library (6f27c09, 7,106 rules) was whatever seven enumerated families held.
Counting uses showed how lopsided that was: most moves pushed `x` gates back and forth, and half the
rules were hardly ever used.

**Method.** Training uses generated circuits only. The check set is never trained on by the tool,
though I did steer by it: 31 to 39 circuits of up to 1,100 gates, from the 26 arithmetic circuits,
600-gate slices of the large ones, and fresh generated seeds. The figure is the mean cut after one
walk of fixed CPU time, on a busy machine; repeats differ by about 0.2. The annealer changed under me
all along, so only figures in one table compare.

## What did not help

**Larger enumerations.** My first guess, and flat. Adding one family at a time to a base of 5,900
rules that cut 37.0% in 0.5 s:

| Added | Moves | Cut |
|---|---:|---:|
| 3 wires, 8 gates of cx and three variables | 60,018 | 37.1 |
| 4 wires, 7 gates of cx and two variables | 19,396 | 37.3 |
| 3 wires, 7 gates with h | 14,310 | 37.5 |
| 2 wires, 7 gates with h and S | 8,258 | 37.7 |
| 4 wires, 6 gates with h | 8,946 | 36.9 |

Each try gets better and slower by about the same factor. Five-wire rules lost 0.4 to 0.6, mostly on
Fourier circuits, whose long commuting runs make each extra wire dear to match.

**Keeping the most used rules, one by one.** The top 100, 200, 400 and 1,000 cut 32.4, 34.0, **26.7**
and 37.0. At 400 the list had rules that climb without the ones that come down, and the walk ran away.
Dropping the downhill half of the phase rules cost 20 points. Since then a rule and its reverse stay
or go together.

**Keeping only rules that are hard to derive.** I tested each mined rule by walking from its left side
with the rules so far, and kept it only if the walk missed its right side. Stricter was worse: 40.6,
40.5 and 39.7 for 10, 40 and 150 sweeps, against 41.1 for plain choice by use. An easy shortcut that
matches often is worth more than a hard one that matches rarely.

**Pruning by use for each trie visit.** The first version removed every common rule, made tries five
times faster and cut 5%. With the top 1,000 protected, it doubled the tries a second for the same cut
(40.4 against 40.3), and lost a point once proofs were in the time. It needs the matcher's insides,
and was not kept.

**Mining without a filter.** The first trained library cut 32.5 against 33.2 for the enumerated one,
with four times the proof. Its top rules only added pi to three angles at once: they match everywhere,
so they are "used" most, and they feed back into the next round of mining.

## What helped

A regression over 191 runs, each with random classes of rules removed, said where the value is (change
in cut on removal, standard error 0.06): four-wire phase rules -0.77; uphill rules with `h` -0.58, and
with `h` and S -0.55; rules that only add Pauli gates **+0.34**; other rules with `x` **+0.26**.

So the `train` example does three things. It *mines* rules of 8 to 16 gates by walking small windows
of annealed circuits, with variables for their angles. It *filters* out rules that only shuffle Pauli
gates or split turns off. It *ranks* by use in trimmed proofs, summing square roots over circuits so
that one circuit cannot fill the list.

| Library, 0.25 s with proofs | Rules | Cut | hwb | adder | Fourier | Steps for each cx |
|---|---:|---:|---:|---:|---:|---:|
| Enumerated (6f27c09) | 7,106 | 34.2 | 37.8 | 43.2 | 22.0 | 112 |
| One round (be044a8) | 5,463 | 35.8 | 39.0 | 48.4 | 16.4 | 95 |
| Four rounds (4ecd6d9) | 7,513 | 36.6 | 41.3 | 48.4 | 16.4 | 100 |
| The same, cut to its top | 3,484 | 36.1 | 39.0 | 48.8 | 20.9 | 110 |

In the product, on eight large circuits at 20 s on one core each, 396,233 `cx` were left with the
enumerated library and 387,516 with the trained one (single runs). The adder gave most of that, and
`qft_2048` and the multiplier were slightly worse.

**The gain is speed, not reach.** At 2.5 s the same kind of library led by only 0.4 to 0.7. More
training data, five-wire windows, four times the tries in mining, and every pure-`cx` family that I
added all landed within noise of each other. I did not build identities that hold only for T gates
(the fifteen-rotation one on four qubits): by my count it first saves `cx` when three Toffolis
share both controls, and its left side is too long to match by chance.

## The library for rz, sx, x, cz

Enumerated like the first one, it cut **2%** on the arithmetic circuits: a rule of six gates over `cx`
has up to sixteen over `cz` and `sx`. Gate-for-gate translation would demand half turns between `sx`
gates that a walk has long removed. `translate.rs` strips each rule to its core, then makes a copy for
each choice of outer `sx` and of up to two inner half turns, with the right side's Pauli gates placed
where they weigh least. That gives 118,000 candidates, and choice by use does the rest: 34.7% in
0.17 s, against 38.7% for `cx`. On Fourier slices it is still poor (3.6% against 20%). My guess, not
tested, is the annealer's energy: a move that saves a `cz` there often adds several `sx`.

## What is shipped

`retrain.sh` from scratch gave 8,081 rules that do as well as the experiments above, so the shipped
library is the script's output. With the annealer of that hour, the enumerated library and this one
cut 36.0 and 38.2 in a quarter of a second, and 39.8 and 41.3 in 1.7 s. Quartz's four libraries, as
imported, cut 24.5 to 27.6 in a quarter of a second.
