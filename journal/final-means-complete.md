# Final means complete, and the deadline does not need it

**The problem.** An owner halted, drained and checked its regions in a race with a planned cutoff, and wrote whatever it had by then. With no fault, 21 of 300 results on 20 one-core machines were marked `incomplete`, with 8 s of the job unused. A round was cut first and halted afterwards, so diffs of that moment could be left out with no mark at all.

## What decides the end

| Option | Outcome |
|---|---|
| Give the drain the time that was kept for a successor, and mark more cases | Not built. It ends most calm cases, and final still promises nothing. |
| No cutoff: `Final` only once every region is gathered | Chosen. A fault or a slow machine delays finality, and a stored copy serves the deadline. |
| A second owner for stragglers | Not built. It doubles the checking just when cores are short. |

To *gather* a region is to halt it, wait until a steward has weighed all that a halted majority holds, and check the way to its best (`owner/gathering.rs`). `hosting/results/closing.rs` is handed the time and the node's lag, and decides only what happens meanwhile: store a copy, postpone, or give the circuit back after 30 s in which nothing was checked.

The time that was kept for a successor is now the closing's own, so a storing node's search ends when it did. A node that does not store no longer gives up a tenth of the job.

## Halting before a cut

[Halting first](bugs/halted-region-lost-its-room.md) once left a circuit unsearched when the cut then failed.

| Option | Outcome |
|---|---|
| Cut and save the new regions, halt, and cut again if a pick was beaten | Not built. A crowd always has stragglers, so each pause would double. |
| Ask control whether it has room | Not built. Another circuit could take the room during the drain. |
| Place empty groups as large as the next regions, halt, cut, and exchange them for the real ones | Chosen. It also shows that control answers. It costs two more proposals and one empty log on each seat. |

While a holder of a region is away, no round is cut, and workers go on in the regions that there are. So an ended round has nothing left to give.

**`late.rs` was to go, and has stayed.** If no replica of a region is left, the search must go on in a new round, and those five may come back. Without carrying, their diffs would be left out for good. The same holds for holders that go while a region is halted, and for the rounds of an earlier release. A round's note says whether its parent was gathered, so a successor needs no word from control on that. Going back to an ended round has gone, with its timers. A diff that fits no later round now marks the result.

## The copy

From 16 s before the end of a job, but not before its middle, an owner stores each best before it reports it. The first copy comes at that moment, and the next no sooner than a twentieth of the job's age later. So a job of 20 minutes makes one.

| Option | Outcome |
|---|---|
| A copy at the cutoff, if the closing is not over | Not built. It would hold up the final result by a whole writing, and an owner that freezes earlier leaves nothing. |
| No report after the copy | Not built. A short job would show no progress for half of its time. |

## What it costs

24 circuits of 500,000 gates in all, for 30 s, on five nodes that shared four cores of a machine with a load of over 250. The runs took turns. The new program has other changes too.

| | Two-qubit gates left, of 230,806 | Mean | Data folders, MiB |
|---|---|---|---|
| 0.4.0 | 118,648; 120,086; 116,140 | 118,291 | 115, 114, 145 |
| With this | 116,615; 122,403; 116,873 | 118,630 | 194, 213, 230 |

The means differ by 0.3% and single runs by 5%, so this rules out only a large loss. Every result was final on time. A job this short stores several copies, which take about 70% more disk. A cut circuit with a crowd of workers was not measured.

## Wrong guesses

- The first version postponed a circuit as soon as control awaited holders. Its copy then lacked the last diffs that the survivors had, and a later `fetch` was better than what `optimize` had written.
- The first version worked out the mark after the owner had turned back to its cheapest graph. That may be of an earlier round, which looked like a lost one.
- A commit that the cutoff overtakes cannot be dropped: control may have it, and workers may have searched that round all along.
