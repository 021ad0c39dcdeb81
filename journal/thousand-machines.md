# One circuit on a thousand machines

## The problem

At `b029919`, 400 machines on one circuit trailed 25 for the first 45 s, and 42% of their saved gain was redone or undone. 1,000 were
slower than 400. [Regions](regions.md), [saved takeovers](takeovers.md) and [one flow control](flow-control.md) were built against that, and
tried on up to 46 machines. These are the large runs.

## The runs

One-core virtual machines of 4 GiB, a client of eight cores, default options, one run each. Nodes were restarted with empty disks before
each run but the last. Every result verifies, and none is stale. We had 1,000 machines, two of which were clients.

`regraft optimize FILE --cluster F --time 100s`, and 70 s on 998. Checked cx left:

| Machines | Commit | 10 s | 15 s | 20 s | 30 s | 50 s | 60 s | 90 s | End | Redone + undone | Searching | Takeovers |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| **Default, 897,015** | | | | | | | | | | | | |
| 25 | `64e3167` | 625,543 | 543,248 | 502,779 | 491,767 | 485,908 | 483,916 | 480,325 | 479,220 | 0.11% | 66% | 0 |
| 100 | `64e3167` | 603,869 | 533,524 | 495,226 | 482,327 | 479,006 | 477,816 | 475,073 | 474,228 | 0.30% | 77% | 0 |
| 400 | `64e3167` | 606,872 | 511,464 | 483,282 | 475,744 | 472,002 | 469,816 | 466,390 | 465,449 | 0.13% | 82% | 1 |
| 998 | `c3b643a` | 647,829 | 515,763 | 487,279 | 477,041 | 470,545 | 467,919 |  | 465,175 | 18.7 + 3.65% | 73% | 6 |
| 998 | `1e5c80f` | 700,489 | 532,618 | 488,670 | 476,846 | 470,469 | 467,510 |  | 464,671 | 9.51 + 2.54% | 75% | 0 |
| **Non-repeating, 870,331** | | | | | | | | | | | | |
| 25 | `c3b643a` | 705,379 | 639,048 | 617,959 | 591,931 | 576,271 | 571,840 | 563,853 | 562,204 | 0.00% | 72% | 0 |
| 100 | `c3b643a` | 643,169 | 591,037 | 572,153 | 562,049 | 555,254 | 553,392 | 549,839 | 548,611 | 0.01% | 80% | 0 |
| 400 | `c3b643a` | 687,393 | 612,108 | 582,053 | 561,316 | 550,363 | 549,054 | 542,735 | 541,325 | 1.85 + 1.15% | 83% | 7 |
| 998 | `1e5c80f` | 765,357 | 668,983 | 616,018 | 571,741 | 554,360 | 547,884 |  | 543,604 | 6.00 + 3.03% | not measured | 0 |

The yardsticks, 25 machines for 16 minutes, left 465,799 of the default circuit and 542,543 of the other. They ran on `e700201`, a later
build than the 400 had.

The default circuit had 12 regions on 400 machines, where no node passed 699 MiB, and 31 on 998.

20 million gates on 400 machines for 5 minutes (`c3b643a`) went from 9,062,220 cx to 4,786,667, or 47.2% fewer. 0.06% was redone or
undone, with six takeovers, and workers searched for 80% of the time. No node passed 1,084 MiB, and the client took 5,242 MiB. The proof
has 870 MiB and verifies in 45 s on eight cores. Two million gates on 40 machines, which is the same search for each gate, ended at 468,653, or 47.8% fewer.

## Against the aims

| Aim | Default | Non-repeating |
|---|---|---|
| At most 2% redone or undone | Met at 25, 100 and 400. **Missed** at 998: 12%. | Met at 25 and 100. **Missed** at 400 and 998: 3.0% and 9.0%. |
| At most 5% with an extractor killed | Not run | [1.5% and 2.1%](takeovers.md#a-killed-extractor) on 46 machines in one group, but that is only the successor's count, and both results were stale |
| 400 reach in 20 s what 25 reach in 90 s | **Missed**: between 20 and 30 s | **Missed**: between 20 and 30 s |
| 400 reach in 90 s what 25 reach in 16 minutes | **Missed** by 0.14% of the gain, and passed by 98 s | **Missed** by 0.06%, and passed by 98 s |
| 400 search for 85% of the time | **Missed**: 82% | **Missed**: 83% |
| 1,000 reach in 50 s what 400 reach in 90 s | **Missed**: between 60 and 68 s | **Missed**: not in 68 s |
| From 15 s on, more are never behind fewer | Met up to 400. **Missed** at 998, which trail 400 at 30 s and lead at 50 s. | **Missed**: 400 trail 100 at 20 s. 998 trail even 25 at 15 s, and 400 at 50 s. |
| 20 million gates: no node over 2.5 GiB, and a cut within a point of 2 million's | Met: 1.06 GiB, and 0.6 points | Not run |

The store was to be no slower. On five local nodes it is [2 to 8% behind](cheap-groups.md#figures).

## False takeovers

No fault was injected, so every takeover above was false: one and seven on 400 machines, six on 998, and six at 20 million gates. There
was none on 100 or fewer.

Beyond 256 machines the test network can delay a first packet between two of them by seconds. At the start of a job everyone meets
everyone, so a live steward or holder can look silent. We take that to be the cause, but have no trace that shows it. It also means that
the first seconds of these runs measure that network as well as regraft.

`1ea8a1b` makes those waits [grow with the cluster](../crates/roles/README.md#takeovers). On the default circuit and 998 machines:

| | Fixed waits (`c3b643a`) | Longer waits (`1e5c80f`) |
|---|--:|--:|
| Takeovers | 6 | 0 |
| Redone or undone | 22% | 12% |
| cx left at 15 s | 515,763 | 532,618 |
| cx left at the end | 465,175 | 464,671 |

So the longer waits ended the takeovers and removed nearly half of the waste. They barely moved the result, and the start was slower. That is one run
against one, and the second build has other changes too. **The other 12% is unexplained**: with no takeover, it is not a second steward's work.
The runs on 400 were not repeated with the longer waits.

The price is that a large cluster waits up to 6 s longer for a steward or a holder that has really fallen silent.

## On one core

The other end got worse. The default circuit on one core for 20 s, in three alternating runs: `b029919` left 607,009, 600,340 and 594,639,
and `28dcee9` left 744,822, 727,558 and 740,301. The first pass is slower. A run in a hurry now skips the stage for mirrors.
With that, three runs side by side on a busy machine left 660,842 to 739,704, against 593,366 to 599,095: still worse.

## The night

`e700201`, one run: `generate --night` on 400 machines for 20 minutes, with default options and the imported `nam_325_ecc.json`. Later commits
change how the client handles `--out` and faults, and skip mirrors in very short runs. After 5.7 minutes two replicas of the largest circuit
lost power, and the first came back with an empty disk. A third was then slowed to 10 ms in 500 until the end. After 7.8 minutes 40 machines
were cut off for a minute.

14,648,732 cx became 7,285,848 after 60 s, 7,021,327 after 300 s, 6,911,145 after 600 s and 6,799,631 at the end. Every result was on time
and verifies, the 50 routed circuits stayed routed, and on the largest circuit, which we watched, no saved diff was lost and the best never got worse.
[Performance](runs-of-e74ece1.md#the-night) has the rest. There were 158 takeovers; we have not told those that the faults called for from false ones.

**The aim of leaving a quarter fewer than `b029919` was missed.** On a tenth (`generate --circuits 30 --gates 3M --seed 2027`, 1,407,110 cx, 40 machines
each for 20 minutes, no faults, one run each), with routed circuits kept routed:

| | `b029919`, built-in library | `e700201`, imported | Fewer |
|---|--:|--:|--:|
| Unrouted | 602,185 | 590,011 | 2.0% |
| Routed | 183,531 | 86,370 | 52.9% |
| All | 785,716 | 676,381 | 13.9% |
| Steps of proof | 297 million | 75 million | |

Routed circuits give nine tenths of the difference. Unrouted circuits now hold 87% of what is left, and barely moved.

## A short batch

`generate --circuits 30 --gates 1M --seed 2027` has 468,863 cx. On eight nodes of one 32-core machine for 45 s, in three alternating runs,
`b029919` left 271,573, 271,310 and 271,060, with its built-in library and routed circuits kept routed. `11b984e`, with the imported
`nam_325_ecc.json`, left 237,201, 234,536 and 233,869; one result of the last run was stale. That is 13 to 14% fewer, where the aim was a quarter.

## Public circuits

With a quiet core for each circuit, in three alternating runs. All results verify.

| cx left | `b029919` | `28dcee9` |
|---|---|---|
| 18 routed circuits, with their maps, 60 s | 243,518; 242,256; 242,312 | 154,107; 156,881; 154,262 |
| Eight mirrors, 30 s | 56,052; 55,883; 55,593 | 44,037; 44,202; 44,120 |
| Nine large circuits, 28 s | 294,765; 297,510; 296,979 | 293,146; 292,893; 290,848 |

## An extractor killed

The non-repeating circuit on 40 machines for 70 s (`e700201`, one run, nodes that had just run another batch). About 20 s in, the machine that
extracted for two of the seven regions lost power for good. There were two takeovers, 0.14% of the saved gain was redone or undone, where 5% is
allowed, and the result, 561,891, verified and was not stale. This was not tried on 400 or 1,000.

## Again, with a shared opening

After [the opening](opening.md) was rebuilt. The same kind of machines and command, one build (`e31ad83`), one run each, nodes restarted with empty disks.
Every result verifies, none is stale, and there was no takeover on 400. The smaller clusters ran side by side and shared one client machine.

| Machines | First regions | 10 s | 15 s | 20 s | 30 s | 50 s | 90 s | End | Redone + undone | Searching |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| **Default** | | | | | | | | | | |
| 25 | 12 | 560,425 | 507,730 | 496,234 | 486,060 | 479,150 | 474,531 | 473,924 | 0.01% | 76% |
| 100 | 28 | 538,982 | 501,356 | 488,715 | 480,333 | 475,986 | 471,901 | 471,206 | 0.0% | 83% |
| 400 | 28 | 498,918 | 485,191 | 480,263 | 475,122 | 471,311 | 468,429 | 467,565 | 0.00% | 85% |
| **Non-repeating** | | | | | | | | | | |
| 25 | 12 | 685,884 | 656,211 | 629,217 | 598,387 | 577,758 | 561,582 | 559,132 | 0.00% | 73% |
| 100 | 28 | 680,959 | 624,554 | 591,682 | 570,795 | 560,767 | 548,840 | 547,367 | 0.02% | 80% |
| 400 | 28 | 598,275 | 575,143 | 564,485 | 553,247 | 546,966 | 539,878 | 538,575 | 0.03% | 86% |

| Aim | Default | Non-repeating |
|---|---|---|
| At most 2% redone or undone | Met up to 400 | Met up to 400 |
| From 15 s on, more are never behind fewer | Met up to 400 | Met up to 400 |
| 400 search for 85% of the time | Just met | Met |
| 400 reach in 20 s what 25 reach in 90 s | **Missed**: between 30 and 40 s | **Missed**: between 20 and 25 s |
| 400 reach in 90 s what 25 reach in 16 minutes | **Missed** widely: 25 open uncut, and had 459,604 after 215 s | **Missed** by 0.3% of the gain (538,977), and passed by 96 s |
| 1,000 machines | Not run | Not run |

At 20 s the 400 are about where 25 stood after 90 s before, but those have gained too. The store no longer holds a crowd back: none of 5,000 lines of the stewards' logs
shows a queue. What does is the size of tiles. On the default circuit, 400 machines gave the far scout 19,500 s on tiles of about 2,000 gates and it removed 16,000 cx;
100 gave it 5,700 s on tiles four times as large, and it removed 29,000. Walks made up some of that. A crowd needs a way to share one large trek.

**100 machines on the non-repeating circuit got slower in the first 30 s** (591,682 at 20 s, against 572,153), and so did 25. Their first pass has more stages than it had, and
each node now holds more replicas. I have not told those apart.

### The gain that was redone on 998

I gave 100 machines 170,000 gates in one group, which is a region's share of that run, with each steward logging its course. Two runs of 25 s wasted 2.2% and 5.3%.
None of it came from the first pass, a lapse or a takeover. It began in the second in which the circuit shrank below 980 gates for each worker, where tiles start to
overlap, while the first lap's easy wins were still there: 3.6% of all gain was lost in that one second. 998 machines cross that line on the default circuit, and
crowded regions cross it sooner. In another run, workers flocked between regions on chance differences in their quotes, from 9 to 57 in one region within 5 s.

So tiles now shrink further before they overlap, while a circuit is young, and workers stay in their regions. My first cure, no overlap until each gate has had 0.5 ms, was in
the run with 5.3%: a crowd spends that in half a second. I had expected to find a first pass done twice, since 12% is about one region's.

### Three more runs on 400

At `d760129`, one run each. All results verify.

- **The density of 998.** 800,000 gates of the default circuit for 50 s, in 16 regions, have as many gates for each worker. 0.63% was redone and 0.52% undone, with no takeover.
  That is the nearest that I came to 998 machines, which I did not run again.
- **Extractors killed.** In a job of 24 s on the non-repeating circuit, six of the 28 stewards were killed in the first flood, and their successors every 4 s: 26 machines
  in all. The first takeovers began about 0.2 s after the kills. It stood at 556,340 after 20 s, and the result was stale, since those groups lost most of their replicas. The survivors
  counted 0.01% as redone or undone; what the dead had counted is lost. So a short job, with a later search, was past what 25 had reached in 90 s.
- **An uncut first pass.** The default circuit for 145 s ended at **457,722**, against 467,565 in 96 s with seams. But the pass was in only after 62 s, workers searched for 44% of the time,
  and 4.8% of the gain was undone: the round ended 9 s into the crowd's first lap, with 400 workers on one group, and the coordinator waited 3 s for a backlog of 9.
  It now waits up to 7 s while gains still come in, which I have not measured. That round should end when the pass is in, not at a planned time.

## The night again

`d1edab2`, one run, with the same batch, library and kinds of fault as [before](#the-night). The power losses came at 4.5 minutes, and the partition at 7.2.

| cx left | 60 s | 300 s | 600 s | End | Unrouted | Routed |
|---|--:|--:|--:|--:|--:|--:|
| `e700201` | 7,285,848 | 7,021,327 | 6,911,145 | 6,799,631 | 5,533,465 | 1,266,166 |
| `d1edab2` | 7,421,438 | 6,808,260 | 6,712,747 | 6,628,089 | 5,519,198 | 1,108,891 |

All 300 verify and were on time. The tenth left 666,884, against the 785,716 of `b029919`'s one earlier run: **15.1% fewer, where the aim is a quarter**.

**The unrouted generated circuits did not move**: 590,320 on the tenth, against 590,011. The new planners took 10% off the public circuits and 18% off the held-out
ones, and I had expected some of that here. But they find structure that our generator does not make: `multi_controls` removed 39 cx from the whole night, `tours` 1,258 and
`periods` 3,401. Nearly all of the night's progress is the router's refining.

| Stage | Core-seconds | cx removed from tiles | For each second |
|---|--:|--:|--:|
| Far scout | 280,411 | 329,187 | 1.2 |
| Near scout | 79,327 | 124,972 | 1.6 |
| Walks | 68,292 | 1,079,258 | 16 |
| Routing | 18,830 | 2,514,602 | 134 |
| Syndrome decoding | 3,429 | 426,267 | 124 |
| Pauli networks | 2,525 | 108,254 | 43 |

These are means, and the early seconds of each stage are its best. Still, the scouts take four fifths of the night. More time for routing and decoding is the trial to make next.

The run showed two more things.

- **3.3% of the saved gain was redone**, against 1.1% in all before. One Fourier circuit has 148,234 of it, which is 41% of what it saved, and two more have a quarter each.
  That looks like a first pass that was handed out twice. I kept no steward's log, and have not found the cause.
- **Two failed proofs**, both in the stacks of one circuit. Two wires had their links in different orders, and the steps that sum them assumed one order. `433200c` leaves such links
  out. On that circuit the stage now gains 977 where it gained 976. The failure showed only because failed proofs are now counted.

## Held-out circuits

33 circuits from MQT Bench, Qiskit, Qualtran and PennyLane were only measured, and never tuned on. One run each of `b029919` and `d1edab2`, side by side on eight-core machines, all verified.

| cx left of 211,456 | `b029919` | `d1edab2` | Aim |
|---|--:|--:|---|
| 15 ms a gate, at most 900 s | 104,139 | 85,353 | 12% fewer: met, with 18% |
| 1 ms a gate, at least 1 s | 107,474 | 87,253 | What `b029919` leaves at 15 ms: met in total, but 17 of the 33 are behind |

The totals flatter it. Five circuits give 17,519 of the 18,786, and the median circuit ends 1.3% lower. Fifteen times the time buys 2%, so minutes still pay little.
