# Short proofs from long walks

**Problem.** A walk makes about 100,000 moves a second and nearly all of them are a region wandering
among a few states. With the prototype's trimming (erase a step that undoes its parent, keep the
ancestors of gains), a walk of 3 million tries on the 26 arithmetic circuits needed 5,500 steps for
each `cx` removed. The aim is about 250.

| Change, each on top of the last | Steps for each `cx` | Cut |
|---|---:|---:|
| Swaps spelled out in one global order, then trimmed (ef39936) | 5,532 | 35.0 |
| Energy of `x` from 0.4 to 0.9 | 1,413 | 35.4 |
| Level moves taken a third as often (6bc7926) | 1,062 | 35.5 |
| Loops erased before the swaps are spelled out (0f4de65, c0a6357) | 566 | 35.6 |

**The largest factor was not making the moves.** Cheap `x` gates appear in pairs and pass through
everything, flipping the sign of each rotation on the way. That gives every gate a new history, so no
loop around it ever closes. A *flip* is recognised by shape: one qubit, cancels itself, commutes with
another kind. My first test for it also caught `h`, which commutes with itself, and cost four points.

## Erasing loops

Swaps hide loops: a move and its inverse are no longer parent and child once a neighbour has been
swapped past. So loops are erased among the moves, before any swap exists. The difficulty is that a
pair of moves can look like a loop and not be one. It may have moved a blocker out of another move's
way, or let two neighbours change sides. And many rules only reorder gates, so equal gates do not mean
an equal circuit.

I weighed three ways to be exact:

1. Versions on runs, so that a move depends on every change to the runs that it splits. Exact, but a
   run that vanishes and returns needs an isomorphism test.
2. Naming gates by the Pauli operators that they apply. Loops would close by hashing, but it needs to
   know what gates mean, and rules with `S` break the names.
3. Trying it: replay without the group, and compare.

The third is affordable because steps need no convexity. Each wire can be replayed alone, from a copy
kept before each of its last 64 moves. A sum of gate hashes picks the groups worth replaying.

| Longest loop | Moves left for each 1,000 tries | Steps for each `cx` |
|---:|---:|---:|
| none | 13.9 | 1,686 |
| 2 | 8.0 | 1,152 |
| 8 | 4.1 | 713 |
| 32 | 3.5 | 625 |
| 100 | 3.4 | 616 |

(From the run in which `h` was a flip.) With the mined library, whose long rules skip most short
loops, lengths 2, 8, 16 and 32 give 607, 462, 448 and 443 steps, and 32 costs 14% more time than 8.
The limit is 12. Proving takes a quarter to a third of a long walk's time, and none of a failed one's.

A count that compared only the sets of gates had promised 1.2 moves left for each 1,000 tries, and I
expected five times shorter proofs. It was two: the count took reorderings for loops.

## The price: cycles on the way

Wires spelled out one at a time need not fit together, so the steps pass through cyclic graphs and may
end in one. A last pass finds each cycle and swaps two commuting gates on it. Trimming can also drop a
step that gains nothing but keeps the result acyclic; then all steps are kept, which happened in about
one walk in ten and adds 2 to 8%. I feared wins that are acyclic only together, which extraction would
never choose. In 132 walks of three lengths, no win that removed a `cx` was cyclic on its own.

Trimming goes backwards through the steps, joining each to the groups that need it, and drops a group
whose gain is not positive. A step needs the makers of its gates, and the steps that emptied a wire
between them.

## What is left

Two thirds of the steps are swaps. Length still grows with the walk: about 50, 100, 750 and 3,300 steps
for each `cx` at 0.01, 0.1, 2 and 10 million tries in one walk. Many short walks that are kept only when
they gain do far better: 40 walks that share 2 million tries cut as much as one, in 270 steps. Through
`regraft optimize`, with reuse, three large circuits needed 3 to 37 bytes for each `cx` in 10 s.

A walk cools early enough to end within 2^18 moves, since longer walks gain no more. If its proof is still past a rewrite's cap, or
held only for the shadows of its angles, the way to a best half as far along is proved instead.
