# Tiles: a sweeping front, and the far side of long edges

**Problem.** Tiles must follow the graph, cut few edges, move their cuts, reach every gate, and be cut one at a time, at
a cost in proportion to their size, while other tiles are out and diffs are landing.

## A front, and not regions grown from seeds

Keeping a region convex as it grows from a seed means searching outside it, and two convex regions can still depend on
each other both ways. The gates between two positions of a front are convex for free, the tiles of a lap are in an order
that no edge goes against, and going round and round serves the longest wait first. So the only choice left is which wire
to take on next. I tried five rules (`a8ea672`).

Cut edges for each gate, with no search (500,000 generated gates and 100 workers; the last two with 32):

| rule | balanced | wide | hot-spot | multiplier_n400 | adder_2048 | gf2^128 |
|---|---:|---:|---:|---:|---:|---:|
| **most urgent blocked gate** (longest path to an output) | 0.044 | 0.026 | 0.031 | 0.127 | 0.062 | 0.033 |
| earliest blocked gate | 0.047 | 0.028 | 0.035 | 0.133 | 0.133 | 0.034 |
| the wire with most partners in the tile | 0.043 | 0.025 | 0.031 | 0.129 | 0.061 | 0.051 |
| urgent, and growing on around leases | 0.044 | 0.026 | 0.031 | 0.127 | 0.062 | 0.033 |

Two-qubit gates left after search (64 workers, 100 tries a gate), and cut edges for each gate:

| rule | wide, from 41,903 | balanced, from 46,396 | adder_2048, from 77,763 |
|---|---:|---:|---:|
| **most urgent** | 32,837 (0.08) | 33,339 (0.14) | 38,234 (0.10) |
| earliest | 33,535 (0.09) | 33,802 (0.15) | 34,987 (0.18) |
| slabs of time, as line order gives | 39,473 (0.83) | 33,701 (0.30) | 35,118 (0.28) |

On the wide circuit slabs lose three quarters of the gain.

## Convex tiles have a blind spot

The adder's column looked wrong, so I searched it whole: 26,610, against 39,865 on tiles with the same tries. I then put a
barrier on each of its edges that span over 2,000 layers and searched it whole again: 36,797. The loss was structural. A
ripple and its undoing are neighbours on idle wires, and a convex tile that holds both holds everything between. Moving
the cuts never helps, and I had been sure that it would.

So a tile may now take in the gates across its long edges. It is then not convex; fences on an extra wire stand for the
paths outside, in label order. Two such tiles could close a cycle with each other, but no run here had a diff refused.

| far side | adder_2048 | multiplier_n400 | generated, balanced |
|---|---:|---:|---:|
| none | 35,438 | 108,101 | 32,631 |
| after each quarter of the tile, where it adds few cut edges | 33,052 | | |
| after the first half, adding up to 1 edge for each wire | 27,063 | 110,620 | 32,570 |
| **after the first half, up to 0.3** | 27,906 | 109,295 | 32,638 |

These are means of four seeds; single runs of the adder differ by 2,000 either way, which misled me twice. Taking the far
side of *every* long edge (`178a538`) cost the multiplier 14,000 in one run (118,881 against 104,687): its long edges
lead to scattered gates. The chosen rule still costs it about 1%.

Not every gap to a whole-circuit search is the tiles' doing. gf2^128 ends at 83,000 whole and 89,000 to 90,000 on 16
tiles, yet barriers on all its long edges cost only 600. That gap is still unexplained.

## What failed

- A diff that lay across the front could leave a wire's position on a gate already swept. The next lease hung. Tests with
  three-gate rules never met it; the load benchmark did within seconds.
- Dropping the scraps between open leases had no bound. With the circuit 80% leased, tiles fell from 1,000,000 to 74,000
  gates a second. Passing over gates is now paid for by the gates asked for.
- Leases were counted at the size they were cut, so after a first pass tiles were shared while room was left. Only 84% of
  the saved gain on adder_2048, and 88% on multiplier_n400, ended in the result. With counts that shrink, and workers that
  keep their tile while there is no room, both are at 100.0%, as are generated deep, wide, hot-spot and non-repeating
  circuits of 500,000 gates (8 to 16 threads).

## Does sharing pay?

A simulation by tries, since replaced by [real runs](crowds.md): `examples/sharing.rs --workers 32 --tries-per-gate 200`, two-qubit gates left, one run each. The generated circuits have
100,000 gates.

| circuit | before | runs of lines, alone | one lap of tiles, alone | leases | leases and shared rewrites |
|---|---:|---:|---:|---:|---:|
| balanced | 46,396 | 31,059 | 30,570 | 30,222 | 30,328 |
| deep | 41,962 | 24,154 | 23,970 | 23,854 | 23,841 |
| wide | 41,903 | 34,795 | 29,485 | 29,317 | 29,532 |
| hot-spot | 42,565 | 26,774 | 26,337 | 26,082 | 25,856 |
| non-repeating | 43,239 | 32,640 | 32,175 | 31,908 | 32,023 |
| adder_2048 | 77,763 | 36,679 | 25,634 | 26,840 | 24,295 |
| hwb10 | 35,170 | 20,406 | 20,521 | 20,086 | 19,646 |
| qftadd_512 | 37,420 | 27,452 | 28,164 | 28,046 | 27,293 |

Sharing beats cutting the file into runs of lines on all eight. Against fixed pieces that are cut as well as our tiles, and
balanced perfectly, it wins on seven by 0.5% to 5% and is 0.2% behind on the wide one. Most of the gain over the obvious way comes
from cutting well. Shorter leases help a little (non-repeating: 32,000, 31,908 and 31,821 at 4, 12 and 36 leases).
