# `store best` went back at a new round, and could beat the final result

**Found by** the promise check. In `crowd-regions-cut-off`, fresh reads gave 416,733 two-qubit gates for 2 s after a watcher's 412,763. `whole-first-round` showed the same.
[An earlier fix](shown-best-beat-the-final-result.md) had also left two ways to beat the final result.

**Cause.** A reader showed what the replicas had saved. But rounds and results are made of what the owner has checked, and an owner keeps its deadline.
So any selection that it did not get in time was shown, and then taken back.

**Fix.** Of a job's circuit, a reader shows only what control has: the owner's reported best, or the picks of the final result. Control lets neither get worse, and `jobs` and `status` already went by them.
The replicas decide only whether the read is fresh. If they have more, the reader asks the owner, which looks and reports at once. The reader's question whether a group is halted is gone.

| Other options, none built | |
|---|---|
| Hold reads back from a round's pause on | It rests on a clock, and does nothing for an owner that was behind before the pause. |
| Read the last round's groups too | The final result may still lack what they have. |
| Show the reported best, and ask nobody | The owner of a long job looks every 5 s, so most reads of a sound cluster would be stale. |
| Readers tell control what they have shown | A read could then make a result late, or stale. |

**Cost.** The shown best stands still, stale, while the owner is behind or being replaced. Gain that would be written dearer is not shown at all.
While a reader waits, appraisals may take half of one core of the owner's node, for a thirtieth otherwise.
On five nodes and four shared cores, all 94 reads of 500,000 gates under search were fresh. In three runs their medians were 102, 48 and 48 ms for 70, 50 and 52 before, and the slowest took 0.6 s for 0.3.
The counts after 33 s were 179,680, 162,227 and 163,480, for 163,653, 163,958 and 160,902. The first is unexplained; the machine's load was about 300.
A new reader without control still shows an uncut circuit's saved best, stale, and that binds no result.

**Tests.** `scripted/reads.rs` in `cluster-sim` leaves an owner no memory to check in. Before, a read went from 180 to 240 at the cut, and showed 175 for a final result of 240.
