# Carrying a free layout

## The problem

With `--layout free` each night placed its circuits anew, so with another seed or time the earlier diffs had nothing to stand on.
Much of the gain is also in the layout's own two proofs, which carrying never read.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which proof, before there is a placed circuit | By the sketch of the input as it was given. The layout's first proof now holds a copy of that, which the format already allowed. | By name: names change. |
| What is reused | The whole block. The first proof is carried like any other, the steps of the second are replayed, and both circuits are put in their earlier order, so that the route's positions hold. | Only the initial sites. The route would differ, and every later diff would be lost. Not built. |
| Old layout or new | The search for one still runs. It wins only if it beats the earlier *result*. | Always the old: one hurried night would fix a poor layout for good. The cheaper placement: that may end with more gates than last night. |

The price is that the search for a layout keeps its share of the time, and that the proof is carried twice, once to judge it.

## Figures

Three generated circuits of 600 gates on 12 qubits, with 801 two-qubit gates. Last night had 100,000 tries and tonight 1,000, with another seed.

| Left | Last night | Renamed | New angles | Also renumbered and reordered | Edited, so placed anew |
|---|--:|--:|--:|--:|--:|
| On a line of 14 | 591 | 591 | 591 | 591 | 882 |
| All pairs | 311 | 311 | 311 | 311 | 520 |

The report at first called 433 of the 490 gates new, because the layout had removed them. They now count as carried.

## What is left

An edited circuit is placed anew. So is one whose qubits are renumbered within a fence on three or more, and one with new angles whose second proof is
by other lemmas. If a circuit gets a new owner, the layout stays but its gain is reported as new.
