# Carrying past an edit inside a large rewrite

## The problem

After 2% of the gates were edited, [carrying](carrying.md) kept 0 to 84% of the gain of circuits on 30 qubits. A step makes all its gates
anew, even those that it only passes. So a rotation that was held up at an edit took the partners of every gate that it would have passed
later, and all diffs on those were lost. Steps that had only prepared a lost one also stayed, and made their group go uphill.

## What was built

| Change | Does |
|---|---|
| Passing | The right side of a step that fails is paired with its left, by kind, wires and angle. A step must match those very gates, since one that is held up may match where it stands. |
| Closure | Of the steps that hold, the largest maximum-weight closure is kept. A two-qubit gate or a rotation weighs one. |
| Likes | The gates of a win that is refused are paired as if no step had been taken. |

## Figures

The batch and the edit are those of the first entry. Last night had 10 million tries for each circuit. The share of its gain that holds:

| | arithmetic | fourier | `hwb8` | lookup | mixed | pauli | QAOA | routed |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | 67% | 19% | 67% | 40% | 84% | 80% | 0 | 0 |
| Closure alone | 69% | 20% | 67% | 40% | 84% | 80% | 0 | 0 |
| Passing alone | 69% | 43% | 62% | 42% | 84% | 82% | 6% | 0 |
| Both, matching by anchor only | 69% | 33% | 62% | 69% | 85% | 82% | 0 | 0 |
| Both | 71% | 44% | 62% | 69% | 85% | 82% | 6% | 0 |
| **And likes** | 71% | 50% | 62% | 69% | 85% | 82% | 6% | 0 |
| One `h` in the middle, before | 95% | 75% | 80% | 100% | 96% | 97% | 7% | 0 |
| The same, after | 95% | 89% | 81% | 100% | 96% | 97% | 15% | 0 |

`hwb8` got worse; the cause was not traced. Carrying an edited circuit takes about twice as long, 5.3 s for the batch against 2.4 s on a busy machine.
Part of that was that a run which closes a cycle was adapted up to five times. After these figures, a run that has lost a step was made to go straight to its parts.

**By itself this does not lower the count at a fifth of the time.** With 2 million tries, the seven unrouted circuits ended at 17,719 against 17,725.
What is won back is mostly a first pass's gain, which is cheap to find again. It counts when there is less time still, and it lifts circuits over the bar below which
they start cold, so that they get [their age](carrying-effort.md).

## What is still lost

The dear gain is in treks and laps. Their proofs push a residual Clifford operation, or a route's swaps, through the whole region, and an edit stops that for good.
A lap of 12,000 gates and 35,000 steps keeps nothing: `known_issue_an_edit_inside_a_large_rewrite_loses_most_of_the_carried_gain`.

| Not built | Why |
|---|---|
| Conjugating the edit by each gate that must cross it | Every step would then hold. But each crossing leaves a gate and its inverse, and a rotation that crosses adds two. On a few dozen qubits the edit soon spans them all. |
| The old result as a proposal, cut at the edit | The residual must be undone before the edit and made again after it, at up to n²/3 gates each. The prover also needs the rotations one for one, which later diffs have merged. For a lap, giving the router the old route to follow is the likelier way. |
