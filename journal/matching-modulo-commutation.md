# Matching modulo commutation

**Problem.** The prototype's kernel keeps one order of gates and treats a swap of commuting gates as
a move like any other. A five-gate rule then matches only in the moments when chance has brought its
gates together. With runs of two or three commuting gates at each end of three wires, I put that at
one moment in forty. The kernel decides how many `cx` a core-second removes, so I built the other
design first and measured it against the prototype's published figures. I did not rebuild the
prototype: the library has since been enumerated in one gate order a rule, which it could not use.

**Design.** Each wire is a list of *runs*: unordered sets of ports of one *colour*. Colours are worked
out from the library's two-gate swaps, so no gate is known by name, and a port whose swaps are not all
listed simply gets a run to itself. A left side matches when its inner runs are whole runs of the
window and its outer runs are parts of runs. The swaps are worked out after the walk, and only for
walks that gain (see [short-proofs.md](short-proofs.md)).

Figures are the mean cut in `cx`, on a machine with a load of 30 to 200. "Small" is the 26 arithmetic
circuits. "Slices" is 18 windows of 700 gates: eight from the large circuits, ten freshly generated,
half of those non-repeating. Repeats differ by about 0.25. The library changed along the way, so only
figures in one table compare.

| Kernel, on the small circuits, one core | Time | Cut |
|---|---:|---:|
| Prototype, windows | 10 s | 33.7 |
| Prototype, one free walk | 60 s | 36.5 |
| Runs, first run, untuned (ef39936) | 0.17 s | 30.8 |
| Runs, warmer | 0.5 s | 33.9 |
| Runs, warmer | 5 s | 36.1 |

That is 10 to 20 times the prototype's speed to the same cut. I had guessed 3 to 5. Ten times more
search gives about two points, so a factor of two in speed is worth 0.6.

## The order of matching

Over 70% of the time went on the trie. A count of visits for each node showed why: it asked for
rotations early, because they are rarer than `cx`, but a rotation is there half the time and each
subset of them makes its own branch. What is rare is a gate that closes a cycle between two wires
already met.

| Order | Nodes a try | Cut on slices, 0.2 s of CPU |
|---|---:|---:|
| Rarest next gate first, ties by number (to 684fabc) | 6.7 | 36.6 |
| Least expected work, given the nodes already there | 3.5 | 38.3 |

The second row also has a search loop without early exits. Compiling 7,000 rules went from 45 to
100 ms. The planner's odds are rough guesses, and that is enough: halving or doubling any of the seven
changed the work by under 5%, except the odds of a rotation (13% when too low).

A gate that a listed rule turns round, such as `cz`, has one key for both ports. The turn is logged as
a step when a match needs it.

## Long runs

A window may hold thousands of gates with one control. A try there was cubic. A probe now looks at 24
gates of a run, anchors move to the head of their run so that the 24 keep changing, and a try goes on
from 400 nodes at most. My first test of this failed for a reason I had not thought of: the planner
looked for the second of two equal `cx` in the control's run of 3,000, not the target's run of two.
Gates between two known wires are now always looked for at the port whose runs are short. That also
took 3% off the nodes of an ordinary try.

## What did not pay

- **Taking branches out of the probe loop** (a fixed four loads a node; one test for two ports). The
  same time within noise, in four alternating runs.
- **Cached or rejection-free matches**: not built. One try in 20 to 40 makes a move, and a move
  spoils the matches of 20 to 30 anchors, so finding them again costs what the cache saves.
- **Counting a new rotation as free when it will merge** (2769d0f): 37.65 against 37.58 on both sets,
  with a third more moves. On the `rz, sx, x, cz` library it lost.
- **Splitting off quarter turns**, which the prototype did now and then: the halves share a run and
  merge again at once. They were over 40% of the log. Such rules are no longer compiled.
