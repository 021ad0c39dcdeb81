# Sharing time between walks and scouts in a crowd

**Problem.** On two million gates, a crowd gave the far scout 60% of its time at 34 `cx` a second, while walks removed 127.

**Cause.** Each method kept a count of its tries, and the one farthest behind its share went next. That is sound for one worker. But a steward took
the mean of its counts and each report. A trek outlasts a hundred leases, so its one report was halved away by the others within a second, and
the scout was behind again.

| Option | |
|---|---|
| Add the counts, and still choose by who is behind | Every worker that asks before the first trek ends begins one |
| Draw each method by its share over its length | Right on average, but a lone worker may get no trek or three |
| **Walks earn credit for the scouts, a trek is paid for afterwards, and a new lease starts with a random part of one unpaid** | Right on average for short leases, and regular for long ones |

Reports now carry what is new, which the steward adds. Only the rates and the usual length of a trek are shared.

Twelve threads on four cores, 100,000 mixed gates, 25 s, one run each. The later build also has the better [decoding](table-columns.md), which removed 400 more.

| | Far scout | Near scout | Walks | `cx` left |
|---|---:|---:|---:|---:|
| Before | 172 s | 20 s | 32 s | 23,377 |
| After | 74 s | 51 s | 51 s | 23,038 |

## For one worker the shares hardly matter

13 circuits of `real` with up to 22,000 gates, 1 ms for each gate, one run each. Two builds with the same schedule gave 34,537 and 34,464.

| | Walks' part of the time | `cx` left |
|---|---:|---:|
| As it was | 13% | 34,464 |
| Walks count four times | 19% | 34,592 |
| No far scout | 32% | 34,695 |

So no schedule of these methods turns 1 ms into 15. That takes planners. On the 18 held-out circuits of up to 7,000 gates, one run each on a busy server,
1 ms a gate now leaves 19,566 where `b029919` leaves 19,579 at 15 ms. But one adder gives 198 of that, and twelve of the 18 are behind, by up to 8%.

`qftmult_n32` is no matter of shares either. After 16M tries the release leaves 1,266 in the mean of four seeds, we leave 1,292, and 1,283 without
scouts. I did not find the other 1.3%.

## The roofline of a try

Counted by `cachegrind` on eight searched circuits of 180 to 640 gates, each walked whole, with 8,076 moves in a trie of 8,574 nodes:

| For each try | Turns | Instructions each | The least that a turn needs |
|---|---:|---:|---|
| Probes | 14.2 | 56 | 20: read a probe, two registers and two runs, and push twice |
| Ports | 12.2 | 85 | 30: read a port, compare 32 lanes, look two keys up |
| Nodes | 8.0 | 97 | 35: copy a cache line, and set three ends |

That is 2,600 instructions against a floor of 900, with 22 misses of the first-level cache, one wrong branch, and next to no miss of a 1 MiB cache. Making
moves adds 500. The gap is addressing and 128-bit vectors, which a build for any x86-64 must keep to. Prefetching each node's first probe changed nothing
(3.80 and 4.64 s against 3.85 and 4.56 s, sharing one core), and neither did one codegen unit.

I stopped there. Walks now have an eighth to a half of the time, and a doubling of all time is worth about 1%. A matcher at its floor would leave about 0.3% fewer
`cx`, and the same hours gave ten times that on tables.
