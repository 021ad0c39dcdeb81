# Pruned proofs, and brief walks

**Problem.** On one huge circuit every replica replays every step on one core, which [limits crowds](scale-runs.md) of 400 to 1,000
workers. On 250,000 generated gates, 3 threads made 17 million steps and 33 MiB of proof in 1,000 s. 88% of the steps were in 607
rewrites of over 4,096 steps, which gave 4.4% of the gain and were never reused. After the two changes below, and other work on the
first pass, the proof had 5.9 MiB.

**Those are the only figures of the first trials that were kept.** I do not know what else was tried, or how the constants were chosen.
The design below is read from the code, and all other figures were measured afterwards.

## The two changes (`088af4c`)

**Pruning.** What is left of a walk [once its loops are erased](short-proofs.md) is mostly drift beside the gain. Trimming cannot drop a
move whose gates a later move consumes, even if the old gates would have served as well. Pruning tries it out:

1. Each move gets a worth: 25 steps for each gate that it removes and more than any proof for each `cx`, less its own step and swaps.
2. Groups that nothing builds on and that are worth less than nothing are tried first.
3. Then, from the last move back, a *branch* of up to 48 moves is guessed from the gates alone: a move, and all that would find no like
   gates without it.
4. A trial plays the later moves again, only on the wires that differ. A move that has lost its gates takes like ones nearby. The cut
   stays if the rest is worth more and has no cycle.

The work is limited to a quarter of a unit for each try walked. None of it is trusted: the result is folded and checked like any proof.

**The cap.** In a tile of 500 gates or more, a walk cools early enough to end within 8,192 moves, and not 262,144.

## What each is worth

The `search_files` example on one core, with scratch switches; means of three seeds. "Generated" is half of the default shape and half
`--shape non-repeating`. Each cell has the cx left and the thousands of steps.

| | Time a gate | Neither | Pruning | Cap | Both | Time in pruning, with both |
|---|---:|---:|---:|---:|---:|---:|
| Two generated, 100,000 gates each | 0.1 ms | 49,859; 1,084 | 49,706; 941 | 49,601; 1,091 | 49,727; 954 | 8% |
| hwb10 | 0.3 ms | 18,095; 862 | 18,092; 800 | 17,984; 659 | 17,958; 517 | 10% |
| The 26 small circuits | 2 s each | 2,685; 63 | 2,685; 42 | 2,690; 56 | 2,686; 44 | 1% |
| Four generated, 4,000 gates each | 10 ms | **3,153**; 770 | 3,163; 602 | 3,183; 321 | **3,174**; 218 | 2% |

Seeds differ by 0.1 to 1%. Pruning takes 7 to 33% off the steps, and its effect on the cx is within that spread. The cap does most of
the work: late in a search the two leave 28% of the steps, and 14% of those of the last three quarters of the time.

**But the cap costs gain late**, about as much as halving the time. It also swallowed [a faster matcher](batched-matching.md): what a long
search needs is slower cooling, and not more walks. With that matcher, on circuits that no choice had seen:

| cx left; thousands of steps | Circuits, and time a gate | Old matcher, cap | Cap | 4 moves for each try of age | No cap |
|---|---|---:|---:|---:|---:|
| Mean of six sets of four | 4,000 gates, 10 ms | 2,968; 216 | 2,961; 230 | 2,941; 791 | 2,934; 825 |
| Mean of six | 18,000 gates, 13 ms | | 4,029; 317 | 4,004; 1,204 | |
| Each of two | 30,000 gates, 10 ms | | 7,317 and 7,081; 465 | 7,324 and 7,052; 1,831 | |

The *age* is the tries that each gate has had. Growing with it won on all six sets, on all six circuits, and on one of the two. It
keeps the cap for the first 2,000 tries a gate, where the cap helps: proving takes a quarter of the time on hwb10, and long walks are the
dearest to prove.

**Choice.** The cap grows with age in a tile of 8,000 gates or more. Two million gates make tiles that large for about 100 workers at
most, and at up to 6,000 steps a second each, those are no load. Smaller tiles, down to 500 gates, may belong to a crowd, and keep the
cap unless they are a whole circuit. Through `regraft optimize`, that exception took twelve circuits of 4,000 gates, at 40 s each,
from 9,116 cx to 9,055, for four times the steps. I did not run a crowd with this.

## What did not pay

- **Larger branches**, which also drop up to three moves that could have taken other gates: 7% fewer steps late, 1 to 5% more early and on
  hwb10, and no fewer cx. Not kept.
- **Eight times the saved-up work and memory for pruning**, so that the longest walks are pruned too: 620,000 steps against 791,000, but
  2,950 cx against 2,941.
- **16 moves for each try of age**: 2,944.
- **No pruning where there is no crowd.** Under the cap that looked better, 2,953 against 2,961 with 398,000 steps. Without the cap it did
  not: 2,941 against 2,934.
