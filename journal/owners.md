# One owner for each circuit

**Problem.** The client held every circuit, 5.7 GiB for a night, and only it could make a result final. Rounds were made by up to six rival coordinators, and a
result was final only once every group of every round was weighed, reviewed and closed. On 400 machines 11 of 300 results ended stale.

**Decision.** Control gives each circuit one owner, under an epoch. A result is final because the owner has saved it and one `Finish` names it, whatever its
groups do afterwards. That removed closures, deferrals, spares, moves, late gain, home groups and announcements.

| Choice | Taken | Instead of | Why |
|---|---|---|---|
| What a round is cut from | The owner's own checked copy | A replica's best, checked afterwards | No region is carried, no round can be wrong, and a group out of reach holds up no cut. But one core is now on the path, so a pause is put off while the owner is far behind. |
| When old regions are halted | After the round is committed | Before the cut | A group's ID is the hash of its root, so room cannot be claimed before the cut. A cut that failed after a halt would leave the circuit unsearched. A diff that is saved during the cut is now left out, where it was refused. |
| What is reported | The cost as written, found by spelling the graph | The selection's cost | A better selection can be written dearer, and `Finish` may not be worse than a report. Appraisals get a thirtieth of a core, so a reported count lags. |
| Time kept for the end | Each node lines its owners up backwards from their deadlines | One reserve for the batch | That reserve stopped all search at about 100 s of 120. |
| A circuit that kills nodes | Successors save a note before and after each large step, and three deaths within one fail it ([since replaced](bugs/reclaimed-owners-failed-a-circuit.md)) | Counting epochs | Nodes die for other reasons, and the result must then be final all the same. |
| A successor that cannot reach the best | Stale once a majority shows the loss, or after ten minutes | Stale at the deadline | An ending is for good, and machines may only be starting. |

These were chosen by reasoning. The other column was not built anew.

**Figures,** from one run each, of a debug build on four cores of a machine at a load of 200 on 32.

| Run | Result |
|---|---|
| 60 circuits of 3M gates on six nodes, 120 s, with no client | All six threads searched from 3 s to 116 s. The first circuit finished at 112 s, and all were final at 117 s. |
| 800,000 gates in six regions, 60 s; the owner is killed at 50 s | Final at 59.9 s, with 260,592 two-qubit gates. The dead owner had reported 264,603. |
| 2,000 tiny circuits on six nodes, 40 s | All final at 39.5 s. 24 had no search. |
| One tiny local run, 60 of each in turn | A median of 253 ms of processor time before, and 248 after |
| 10,000 tiny circuits, local, 20 s, four of each in turn | Before: 17.9, 21.8, 24.9 and 33.4 s. After: 18.0, 23.7, 33.7 and 38.6 s. Each of the last six runs was slower than the one before, so these decide nothing. In a profile, control and owners have 2.7% of the samples. |

**What failed.**

- A successor took any error on its way to the best for a loss. The simulation made its node short of memory for a moment, and it finished stale with the bare input. Now a fault of the node makes it resign.
- Ten minutes' patience was also spent on a best that was certainly lost. A caught-up majority that lacks it now ends the wait.
- Memory was measured against what control may hand out, which is only three quarters of what a node can use.
- Reading took so long in the rush of a job's start that about five times the real time of writing was kept back. It now counts for at most 1.5 µs a gate, which was set after the runs above.
- A look waited for a majority. With three replicas paused just before `stop`, the result lacked a best that `store best` had shown. After 0.2 s it now follows any replica that answers.

**Open.** An owner holds its whole circuit, and checks it on its own node. If all five replicas of a region die, the owner keeps what it has checked, but nothing is searched there until the next round.
