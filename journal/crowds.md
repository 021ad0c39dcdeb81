# Why small tiles were inefficient: not the seams

**Problem.** With 400 workers a tile of the 2-million-gate circuit has about 1,750 gates. A crowd on such tiles needed about twice
the tries of one worker on the whole circuit for the same count, and circuits that repeat ended 9 to 14% worse. I set out to cut
better tiles. That turned out to be the wrong place for both.

All runs are `examples/crowd search`, which gives the real search equal tries. Counts are of cx, and single runs of 60,000 gates
differ by about 60.

## Gain against the size of tiles, at first

Two generated circuits of 40,000 gates, 2,000 tries a gate:

| workers | mean tile | cut edges a gate | balanced | non-repeating |
|---:|---:|---:|---:|---:|
| 1 | whole | 0 | 10,337 | 12,793 |
| 2 | 7,000 | 0.02 | 10,382 | 12,849 |
| 8 | 1,800 | 0.07 | 10,431 | 12,879 |
| 16 | 900 | 0.12 | 10,520 | 12,923 |

Doubling the tries is worth about 190 here. The loss follows the cut edges neatly, which is what misled me.

## Larger tiles did not help

Two circuits that had been searched already, 3,000 more tries a gate, cx left in both together:

| | mean tile | cx |
|---|---:|---:|
| one worker | whole | 57,053; 57,123 |
| 20 workers | 1,550 | 57,247; 57,236 |
| 20 workers, tiles half as large again | 2,200 | 57,204 |
| 20 workers, overlapping tiles | 5,400 | 57,227, with 4% of the gain redone |
| **20 workers that add up what they learn** | 1,550 | **57,100** |

Tiles with half the cut edges gained nothing, so the loss came with the number of workers and not with the seams. Each worker
moves the search's settings (see [effort](effort.md)) by 3% for each win, and the steward *averaged* the workers' settings. A
crowd therefore learnt at the pace of one of its workers, and late in a job that is two or three wins a lease. After the run the
crowd's windows were still at their starting size.

A lease now reports its pulls as one affine map, and the steward applies that to the shared settings (`9da9422`). Lessons are a
lease late, so the result is kept within one spread of what the worker tried. From fresh, 4,000 tries a gate:

| | balanced, 60,000 gates | non-repeating | hwb8 |
|---|---:|---:|---:|
| one worker | 15,010 | 15,556 | 3,743 |
| 16 workers, averaged | 15,287 | 15,595 | 3,776 |
| 16 workers, wins added up | 15,126 | 15,492 | 3,738 |
| **16 workers, wins and failures added up** | 15,087 | 15,463 | 3,739 |

The averaged crowd ends about where the new one is after half to three quarters of its tries. With 128 workers on
400,000 gates and 1,500 tries a gate it is 115,680 against 114,922, and the settings do not run away.

Size has now all but stopped mattering, at 3,000 tries a gate:

| workers | mean tile | balanced | non-repeating |
|---:|---:|---:|---:|
| 1 | whole | 15,018 | 15,639 |
| 4 | 5,400 | 15,192 | 15,533 |
| 16 | 1,400 | 15,210 | 15,549 |
| 16, asking for 1/1.1 of the circuit and not 1/1.4 | 1,750 | 15,163 | 15,571; two tiles in five shared, 3% of the gain redone |

So the slack stays. Sizes now vary between three quarters and all of what is asked, and not from a half, which leases 62% of the
circuit and not 54%. I could not afford the real depth, some 50,000 tries a gate, where windows are larger and seams may count for more.

## Circuits that repeat

They are lost in the first few tries. The first pass and the first wins treat every period alike only if no seam runs through
them; afterwards each seam is a neighbourhood of its own, and no later lap repairs it. 32 workers, about 100 tries a gate:

| the first lap | adder_2048 | qft_2048 | qftadd_512 |
|---|---:|---:|---:|
| (one worker throughout) | 22,516 | 26,568 | 21,767 |
| tiles like all others | 25,080 | 30,270 | 23,655 |
| tiles of 20,000 gates, 15 tries a gate | 23,312 | 30,364 | 22,882 |
| the whole circuit, 15 tries a gate | 22,541 | 26,610 | 21,766 |
| **the whole circuit, 40 tries a gate** | 21,519 | 26,556 | 21,766 |

That became the opening lease. On generated circuits it makes no difference (10,522 and 12,833, against 10,431 and 12,879).

## Searching harder where it pays: built, and level

Late gains are very uneven. I gave each gate its share of what was gained there, fading to 0.4 with each lease. Tiles ranked by that
went on to gain 0.6, 1.6, 3.0, 3.2 and 8.4 cx by fifths on the balanced circuit, and 0.8 to 3.7 on the non-repeating one. If gain
grows with the logarithm of time, sharing time out by it is worth 14 to 37% more tries. So hot tiles were cut down to 0.4 of the
size, and cold ones up to 2.5 times (`36662c6`):

| 16 workers | even | by recent gain |
|---|---:|---:|
| five circuits, 1,500 tries a gate | 76,124 | 76,176 |
| four circuits, 6,000 tries a gate | 56,758 | 56,769 |

It is gone again. My guess is that a hot place is a finite job that is finished a lap later anyway, while a win in a cold place is
new and is then placed elsewhere. With a fading of 0.7 the first pass's gain drowned the signal, and I nearly concluded that there was none.

## Does sharing pay? Real runs

`benchmarks/sharing.py --seconds 15` on 32 quiet cores (`ffa7dfc`), one run each. The pieces are cut as well as tiles, at no charge,
and each has a core and a process of its own. The generated circuits have 300,000 gates, but for the first.

| circuit | before | 32 pieces | shared | more removed |
|---|---:|---:|---:|---:|
| 2 million gates | 897,015 | 548,120 | 544,851 | +0.9% |
| balanced | 132,417 | 84,897 | 84,248 | +1.4% |
| wide | 124,625 | 76,256 | 75,633 | +1.3% |
| hot-spot | 130,236 | 74,529 | 74,286 | +0.4% |
| non-repeating | 128,878 | 87,935 | 87,911 | +0.1% |
| deep | 124,352 | 65,400 | 65,736 | -0.6% |
| adder_2048 | 77,763 | 36,848 | 26,608 | +25.0% |
| qftadd_512 | 37,420 | 22,781 | 21,255 | +10.4% |
| multiplier_n400 | 216,000 | 86,012 | 81,319 | +3.6% |
| gf2^128_mult | 98,685 | 80,230 | 79,612 | +3.3% |
| hwb12 | 191,803 | 96,684 | 96,888 | -0.2% |

Sharing wins on nine of eleven, but clearly only where the circuit repeats; differences under half a percent are noise. The two that
it loses are deep and narrow, so fixed pieces have almost no seams. There the opening is the likely cost: 31 cores wait for up to a
quarter of so short a run, and it gains nothing on such circuits. That was [confirmed later](races.md).

One loss that this table hides: multiplier_n400 ends at 76,647 on *one* core in the same 15 s, and at 79,494 on six. At 514,000 gates its
opening does not fit into a quarter of the time, so it is cut into tiles too early.
