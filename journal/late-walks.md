# Late in a search: many small changes, measured at once

**Problem.** Late in a search a doubling of time removes 1 to 2% more, and two runs differ by 0.3%. A change that is worth a tenth
of the time cannot be seen by comparing runs. Matching takes 62% of the time there, applying moves 13%, and proofs about 3%.

**Method.** Every walk tossed a coin for each of about ten changes, and logged its time and its gain. A Poisson regression then
gave each change's effect on the gain for each second. Twenty core-minutes on eight generated circuits of 20,000 gates give 4,000 winning
walks, and so all ten effects to within 3.5%. It sees only what a walk gains at once, so whole runs had the last word.

| Change | Gain for each second | Kept |
|---|---:|---|
| A gate that starts a second stretch of a qubit counts as farther from the window | +18%; +7% in a later round | yes |
| Try the gates in turn, not at random | +4%; +6% | yes |
| A full window takes more of the gates that add no wire | +5% | yes |
| Of two moves drawn, the longer rule | +4% | yes |
| Less noise in a window's distances | +4% | yes |
| Look for shorter paths more often | +4%; +1% more often still | yes |
| One coin a try for all level moves, which prunes the trie | +3%, and a quarter less proof | yes |
| A longer quench | +3% | yes |
| Refuse half of the moves that undo one move; count one-qubit gates as distance | +6%; +8% | no: level in whole runs |
| Half as many tries at two-qubit gates | +18%; +11%; +5% | no: about 8% is what any shorter walk shows |
| Always take level moves; only the long ones | -18%; -13% | |
| Prove the last state of a failed walk, and keep its parts that gain | -17% | |
| Stop a try after 24 nodes of the trie; after 12 | +2%; -44% | |
| Three coolings in one walk; a warmer start; a colder end | -4%; -7%; +2% | |
| Five other ways to grow a window, by commutation, density or looking ahead | -5% to +1% | |

Most of the kept rows are within the error, and were kept because they cost a line or two. The log also showed that 6% of the gain
was refused when it was placed. Most of those wins close a cycle alone, but not after another win of the same walk, which
[I had ruled out](short-proofs.md) on too small a sample. They now get a second turn, and 2% is refused.

## Whole runs

Circuits and seeds that the regression had not seen, one core, two or three seeds each, change in the cx left:

| | Time for each gate | Change |
|---|---:|---:|
| Four generated circuits of 20,000 gates | 2 ms | -0.4% to -0.7% |
| hwb8; gf2^32_mult | 2 ms | -0.8%; -0.1% |
| Qiskit's weighted sum; its hopping terms | 1 to 2 ms | -1.6%; -9% |
| hwb12; two generated circuits | 0.1 ms or less | -1.6%; -0.9% |
| The 26 small circuits; the same in `rz, sx, x, cz` | 10 s for all | -0.4%; +0.2% |
| adder_2048; multiplier_n400, eight seeds | 14 million tries | +3%; -1.4%, both within their spread |
| hwb8; the weighted sum | 4 to 5 ms | -0.3%; -0.9% |
| **Six generated circuits of 10,000 gates** | **10 ms** | **-0.1%**, from -0.6% to +0.4% |

So it is worth up to half as much time again at a few milliseconds a gate, and nothing that I could measure at the depth of a night,
where a doubling is worth 1.1%. I had expected the lead to last. My guess is that it is speed and not reach, like [the trained library](rule-selection.md).

## What did not pay

- **Remembering that a try found nothing**, until a run that it read changes. It skips 35% of the tries, but they are the cheap ones,
  with 14% of the probes. Keeping the lists costs about that.
- **Steering by what a window holds.** Windows with few rotations for each `cx`, few wires and little wear gain three times as
  fast as the worst sixth. Taking the best of four such windows lost: 30,277 removed against 30,378. This is the
  [third](where-to-walk.md) [time](crowds.md) that uneven gains could not be turned into more gain.
- **Drift**, again. Keeping every result of equal cost removed 230 against 188 on circuits that had been searched, with ten times the
  proof. Keeping only those with proofs of up to 100 steps removed 171.
- **Other energies** for `h` and for rotations, from 0.15 to 0.5: 65 to 175 against those 188.
- **The dials of [effort](effort.md).** Narrower draws, windows fixed at 500 gates, a greater lean and a colder one lost 0.4 to 0.8% of
  the gain. A smaller lean and a warmer one each won 0.2%, and together were level on fresh circuits at 10 ms a gate.
- **More room for proofs**, 500 steps for each `cx` and not 150, left 0.1% fewer at 10 ms a gate, for 8% more proof.
