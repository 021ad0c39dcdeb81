# Carrying swaps to the end

## The problem

To find what walks leave behind, I ran one generated circuit of each family (100,000 gates, seed 5)
for 15 s on one thread of a loaded machine, and worked out what each family's blocks need.

| Family | cx in | After 15 s | Thought reachable | Why |
|---|---:|---:|---:|---|
| routed | 81,782 | 39,280 | 10,000 | Five in six cx belong to swaps |
| fourier | 39,023 | 31,920 | 24,000 | One cx a phase and two or three a row ([fans](fans.md)) |
| lookup | 55,245 | 43,014 | 39,000 | The table is random; only siblings share |
| arithmetic | 43,336 | 28,811 | about the same | Five cx a Toffoli in multipliers |
| pauli | 42,952 | 17,952 | 16,000 | 13 cx a double excitation, plus its ladder |

The last three are matters of throughput: 15 million tries come close to those estimates or pass them. Routed was
not. A window removes only swaps that undo each other inside it, and the rest are a random walk of
the qubits over the whole circuit.

This matters only without `--coupling`. With it, swaps are what makes the circuit legal, and the
pass is off.

## Options

1. **Push each swap to the end alone.** Steps are swaps times depth: about 22,000 x 800 here. Not built.
2. **Carry any minimal set of swaps**, and find a new swap's twin by a search of the tree that they
   form. Paths in such a tree grow as the root of the width or worse, and each needs a search. Not built.
3. **Carry a normal form** (chosen). Wires get pseudo-random ranks, each swap is owned by its higher
   wire, and swaps stand in the order of their owners, as in a Fisher-Yates shuffle. That is a forest
   of random recursive trees. A gate passes about two swaps, a new swap sifts down in about
   log(wires) steps, no search is needed, and what is left is the fewest swaps possible.

Two things kept it small. A cx passes swaps one side at a time, through graphs that are cyclic on the
way, so the rules need no case for both sides. And sixteen rules were added to the library, so that a
pass is one step; deriving each from the short rules would have taken several, and depended on which
of them a retraining kept.

Two opposed cx are one cx and a swap. That gains 4 if the swap cancels and loses 2 if it does not, so
the pass is rehearsed without replay, with and without such pairs, and is made only up to the point
where gain x 200 - steps is highest. A circuit with a few scattered swaps is left alone.

It runs before gates are carried, since one cancelled cx breaks a swap up. Gates are taken depth
first, so that a batch does not consume every carried swap of a wide tile.

## Measured

Landed in 6028ea7. "Without" switches off this pass and fans together.

| Circuit | Budget | cx in | Without | With |
|---|---|---:|---:|---:|
| routed, 100,000 gates | 15M tries | 81,782 | 30,152 | 8,404 |
| routed, 8,000 gates, 40 qubits | 50 s | 6,150 | 1,117 | 918 |
| routed hot-spot, in a batch | share of 60 s | 60,564 | 30,575 | 8,527 |
| routed non-repeating, in a batch | share of 60 s | 9,671 | 3,024 | 1,843 |
| routed wide, 12,500 qubits | 15 s, 4 threads | 390,794 | | 63,879 |
| routed deep, 32 qubits | 15 s, 4 threads | 360,049 | | 58,994 |
| routed, 2 million gates | 40 s, 4 threads | 1,573,344 | | 228,181 |

Whole proofs took 12 to 14 bytes and 7 or 8 steps for each cx removed.

## Wrong guesses and what is left

- I expected 20 steps a cx. Rules that pass a swap through a swap at once, and early twins, made it 7.
- I hoped that walks leave many opposed pairs in other families, each worth one cx. They leave almost
  none: at most 314 in 20,774 cx (pauli), and 2 in 43,409 (lookup).
- On small, narrow circuits a long search gets most of the way alone (1,117 against 918 above).
- With one thread on 2 million gates the result was 379,000 to 438,000 in 35 to 40 s, and 60,000 to
  320,000 cx of gain were redone. I did not find out why; four threads redid 3,000.
- A swap with a gate inside it is not recognised. One in `cz` or `ecr` is [aligned](alignment.md) first.
