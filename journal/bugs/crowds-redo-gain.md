# A dense crowd redoes gain

**Found by** the runs on [998 machines](../thousand-machines.md), against the brief's demand that nobody redoes or undoes work. It is open.

**Cause.** Where a circuit has too few gates for its workers, tiles overlap on purpose, and their holders find the same wins.

**What breaks the promise.** The simulated crowd has 12 workers for 10 s, and three seeds for each size:

| Gates for each worker | 125 | 250 | 500 | 750 | 1,000 | 1,333 | 2,000 | 5,000 |
|---|---|---|---|---|---|---|---|---|
| Most gain redone | 85% | 59% | 55% | 45% | 19% | 1.5% | none | none |

None was undone. The brief's largest circuit has 5,000 gates for each of 400 workers, and 2,000 for each of 1,000. But it shrinks, and a small circuit that pays well draws a crowd.
Gain was also undone when a round left a region's late diffs behind. Regions are now [halted first](late-gain-not-carried.md). No large run has been made since.

**What failed.** Two-qubit gates removed, in the sum of those seeds. Neither attempt redid any.

| Gates for each worker | 500 | 750 | 1,000 |
|---|--:|--:|--:|
| As it is | 2,969 | 4,024 | 6,202 |
| Tiles never overlap, and workers wait | 2,008 | 3,072 | 5,357 |
| The same, with tiles down to 300 gates | 1,967 | 3,790 | 6,501 |

Forbidding overlap mends the count and loses up to a third of the gain, which is what the demand is there to protect. Smaller tiles may pay at 1,000 gates, but that needs runs of minutes on many machines.

On [32 real cores](../scouts-in-a-crowd.md), with 280 gates for each worker, tiles that never overlap left 1.5 to 2% more `cx`, with 1,000 gates or 3,000. Larger ones that overlap left 0.9% more.

**Tests.** `nothing_is_redone_or_undone_at_the_density_of_1000_workers_on_2_million_gates` and `known_issue_workers_with_under_1000_gates_each_redo_gain` (worker).
