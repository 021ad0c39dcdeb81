# Sharing xors between wires

## The problem

Look-ups keep more of their cx than any other family of the night, and with their share of the mixed circuits I put them at
a third of what is left. Reading the wires of a result showed long runs of bare targets: the columns of the tables. A small
one was still losing 2% for each doubling of time after 6 ms a gate.

[Fans](fans.md) had dismissed this case: two random columns differ in more rows than they share, so the move loses over any
long stretch. That is true of *a* pair. But there are 50 columns and thousands of stretches, and the best of them win well.

## Finding out before building

I first estimated 35% of the tables' cx, and then, having seen that a column which is read stops being a free target, 10%.
So I wrote the greedy move in forty lines of Python, without proofs:

| Input | cx | The script removes |
|---|---:|---:|
| 40,000 gates of look-ups, as generated | 18,741 | 1,096 |
| the same after 240 s of search | 11,536 | 0 |
| 100,000 gates with larger tables, after 15 s | about 41,000 | 2,610 |

The second row nearly ended it: given time, walks find every such move. But order matters. After 40 s the search left 12,143
from the plain input, 12,011 from the script's moves that gain three or more, and 11,868 from all of them. Walks take short
stretches first, and those block the long ones.

## The move

One xor between two wires is carried along both. It passes what it commutes with. Any other xor leaves a copy, which costs one,
or gains one if a twin is within reach. Setting out and stopping cost one each, or gain one at an xor that stands there
already. The best stretch for a pair of wires is then a maximum subarray, and a bound from the twins alone rules out most
pairs without reading the second wire. The move is the same with controls and targets exchanged. It needs four rules that the
library already had.

The shuttle moves in label order, so the result has no cycle by construction. Trips are made best first over the whole tile,
from a heap of rows that are read again when they come to the top.

## Measured

`e29ef79`, the search alone, one seed, cx left:

| Circuit | Time | Without | Rows of 3 or more | 6 | 12 |
|---|---|---:|---:|---:|---:|
| lookup, 100,000 gates | 20 s | 40,116 | 35,976 | 35,892 | 35,784 |
| hwb10 | 8 s | 19,784 | 19,761 | 19,522 | 19,955 |
| gf2^32_mult | 5 s | 5,253 | 5,174 | 5,219 | 5,221 |
| pauli, 100,000 gates | 8 s | 14,504 | 14,499 | 14,399 | 14,077 |

Only the first row is more than noise. The least row is 8. With the pass, 2 s (37,875) beat 20 s without it. It takes about
80 µs and 10 steps for each cx, and makes the first pass of a mixed circuit longer by about half. I did not measure it at the
night's 15 ms a gate, where I expect less.

## What did not help

The pass's own gain on that lookup circuit:

| | Gain | Time |
|---|---:|---:|
| twins sorted by wire | 8,570 | 1.19 s |
| **twins dealt into a list for each wire** | 8,573 | 0.71 s |
| take a trip that is within three quarters, or half, of the next best | 8,546; 8,242 | 0.73 s; 0.62 s |
| a first round that prefers dense stretches: a copy costs 1.25, 1.5, 2, 3 | 8,539; 8,357; 8,096; 7,909 | |
| a first round in which a twin gains 7/8, 6/8, 5/8 | 8,583; 8,472; 8,397 | |

I had been sure that greed for the largest gain would waste rows that two shorter trips could use. Trips that gain nothing
might lead out of the greedy optimum, but each has a proof of over a hundred steps; not built.

## Circuits that were held back

Seed 99, 100,000 gates, 16 s of the search alone, run once at the end. "After" (`b3a4d63`) has this pass, the
[backlog](backlog.md) and the [faster first pass](first-pass-speed.md).

| Family | cx in | `4a79daa` | After | Diffs before | After |
|---|---:|---:|---:|---:|---:|
| arithmetic | 42,521 | 29,993 | 29,770 | 12,711 | 8,095 |
| fourier | 39,167 | 24,713 | 24,782 | 12,162 | 3,934 |
| lookup | 54,719 | 39,974 | 36,643 | 12,406 | 8,916 |
| mixed | 46,902 | 33,737 | 30,413 | 13,171 | 8,900 |
| mixed, non-repeating | 42,608 | 30,423 | 29,484 | 11,196 | 8,752 |
| pauli | 37,894 | 15,111 | 15,094 | 14,606 | 14,907 |
| routed | 81,130 | 9,391 | 9,092 | 4,318 | 3,741 |
