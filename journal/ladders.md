# Ladders of parities

**Problem.** Three routed Fourier transforms kept 37 to 54% more `cx` than a construction outside regraft (arXiv 2408.10907). [Sweeps](sweeps.md) did not close that gap, not even from a route with no swaps:
every wire has to hold a sum of two qubits at once.

The construction is now one more plan of a lap. It finds *cascades* by their axes, so a transform and its inverse look alike. The Clifford prover proves it, and the beam routes it.

| `cx` left (depth; proof in kB) | Before, 48 to 72 s | Sweeps, 25 s | And ladders, 6M tries | Outside, then regraft |
|---|--:|--:|--:|--:|
| 48 qubits, reach 8, grid | 1,052 | 945 (350; 611) | **665** (485; 214) | 683 |
| The same on a line | 1,088 | 1,006 (458; 636) | **735** (671; 121) | 726 |
| 28 qubits, whole, line | 1,031 | 826 (618; 551) | **751** (703; 145) | 754 |

These are single runs on the circuits that I built it for. Their inputs are 903, 1,975 and 1,008 deep.

**It is narrow.** Those qubits start and end along a path. From the layouts that SABRE picks, ladders lose to what the free search and merged swaps make: 726 against 537 on heavy hexagons,
441 against 335 on a grid, and 1,443 against 1,105 and 1,047 against 795 with a limited reach. So a cascade is taken only if five of its six links are pairs of the device, at the start or at the end.

**A wrong trail.** At first it won in one run of seven. I blamed the stages before the lap for disguising gadgets. In fact its proof was given up: each controlled phase has two rotations of single qubits,
and the plan carried hundreds of those along the whole cascade. They are now merged first.
