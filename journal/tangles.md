# Rebuilding tangles of xors

## The problem

hwb12 holds a third of what is left of the large public circuits, and was still losing 8% between 12 s and a long search. Read as
Toffolis, hwb11 is 277 blocks. Each has a core that repeats, which walks and reuse handle well, and about 57 cx on 11 qubits with no
other gate among them, which differ every time. Networks can rebuild such a stretch, but only late, at about n²/3 cx, and with
hundreds of steps for each gate.

## Finding out before building

A planner without proofs rewrote the input, and the whole program then had 12 s on one core:

| Plan | cx in a stretch | hwb11 |
|---|---:|---:|
| None | 56.5 | 53,819 |
| **The same sums on the same wires** | 24.8 | 51,539 |
| The same sums on any wires, with the swaps left out | 20.0 | 50,611 |
| Through three Toffolis each way too, on any wires; 20 plans failed | 35.6 of 74.7 | 50,607 |

The cost of a state is the logarithm of the ones in each row and column of the matrix and its inverse, and a charge for each zero on
the diagonal. On 62 stretches of 59 cx, with a beam of 32:

| Charge | Ones | Square root | Logarithm |
|---|---:|---:|---:|
| 0 | never ends | never ends | never ends |
| 1 | 32.7 | 30.6 | 28.3 |
| 2 | 29.9 | 27.2 | 26.1 |
| 4 | 26.8 | 26.0 | 26.8 |

Beams of 4 and 256 gave 28.2 and 25.1.

## Writing it as steps

Both circuits must be brought to one normal form. Among circuits that takes an LU factorisation with pivoting, as networks have. But
steps may pass through graphs with cycles, and there a simpler form exists: on each wire all controls come first, and all targets
after them. It has one cx for each entry of the matrix plus the identity. An entry on the diagonal is a cx with both ends on one wire,
which is a sound tensor like any other. The checker needed no change.

A gate is absorbed by taking its control past the targets on its wire, and peeled off by the reverse. No rule makes two cx of nothing, so
the planner peels only a cx that stands in the matrix, or whose wires take a common value. A stretch of 60 cx takes about 1,000 steps.

## Leaving swaps

A plan that may end at any permutation is a fifth shorter, and needs a beam of only 12. Its swaps are written out, and the
[pass for routed circuits](swaps.md) carries them to the end of the tile. One swap may remain for each wire and fence, so this is done
only where there are two tangles for each. That pass at first declined on hwb12, where the swaps were too rare for its quick test.

## Measured

The whole program on one core of a loaded machine, seed 0, every result verified. cx left after 12 s:

| Circuit | cx in | Release (`b76ad79`) | No tangles (`0dfc10e`) | No swaps | With swaps (`2dff277`) |
|---|---:|---:|---:|---:|---:|
| hwb8 | 7,129 | 3,806 | 3,821 | 3,765 | 3,717 |
| hwb10 | 35,170 | 18,644 | 18,439 | 18,047 | 17,678 |
| hwb11 | 98,023 | 54,968 | 53,523 | 51,876 | 51,083 |
| hwb12 | 191,803 | 108,175 | 104,317 | 99,597 | 98,115 |

A later run (`686d27b`) gave 3,741, 17,774, 51,086 and 98,985. Time narrows the gap: after 90 s hwb10 stood at 17,242 against 17,493
without tangles, and hwb12 at 95,408 against the release's 100,592. The stage adds about 0.8 s to hwb12's first pass, swaps included, for
17,000 cx. On seven cores for 15 s its proof grew from 2.7 to 3.5 MiB.

Random cx between layers of Toffolis, after 10 s:

| Qubits | cx in a layer | cx in | Release | No tangles | `686d27b` |
|---:|---:|---:|---:|---:|---:|
| 12 | 60 | 25,200 | 15,806 | 12,741 | 13,437 |
| 20 | 150 | 37,200 | 28,216 | 27,961 | 21,008 |
| 32 | 400 | 46,000 | 38,583 | 38,467 | 26,641 |
| 32 | 100 | 48,000 | 42,170 | 42,025 | 42,281 |
| 48 | 1,000 | 21,920 | 19,274 | 19,308 | 19,384 |

The first row is 5% worse with tangles than without. I take it that a network, which plans through the Toffolis too, is no longer far
enough ahead to be taken, but did not check. The last row is too wide for the stage.

## What did not help

- Tangles of 7 or 20 cx at the least, for 12, and a beam of 48 with swaps: the sum of four circuits moved by 0.1%.
- The sparse layers on 32 qubits took 4.2 s for 244 cx. So once 100,000 tries have not paid, only one sparse tangle in eight is planned,
  which takes 0.5 s. My first version sampled dense tangles too, and lost three quarters of the gain on the third row. Sharing now samples
  its rows in the same way, which saves gf2^128_mult a second in which it found nothing.
