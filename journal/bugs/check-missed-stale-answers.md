# The promise check missed answers that were wrongly fresh

**Found by** testers of jobs and of the record, whose own scripts showed six kinds of wrong answer on `e74ece1`, where the check held.

**Cause.** The judge compared fresh reads only with each other, and asked for a final result in two scenarios. No scenario harmed the
catalogue apart from the groups, or pressed Ctrl-C and then fetched. A watch's lines all counted from the watch's start. A listing that
called itself stale could lack anything, in the judge and in the simulation.

**Fix.** `checks/judge_freshness.py` holds every record to the rule of freshness, and nine scenarios aim at it. A stale listing may lack
only what two lost disks held. The simulation wipes two holders of a save as often as it did before `2881041`, and rolls two back as often again.

**Cost.** About five minutes of `full`. `catalogue-lost` runs beside the first wave of `quick`.

**Test.** All nine fail on `e74ece1`:

| Scenario | What it showed |
|---|---|
| `catalogue-lost` | `fetch` was fresh without the catalogue; a watch fell back to the input on a delete |
| `catalogue-behind` | Fresh at 7,255 two-qubit gates after 6,545 |
| `round-left-behind` | A fresh result of 20,935, and 14,631 saved |
| `no-fault`, `at-ctrl-c`, `exhausted-rounds`, `at-the-deadline` | 1, 5, 6 and 3 fresh results were beaten |
| `watch-through-move` | Fresh at 15,462 after 14,883 |
| `fetch-after-move` | `fetch` failed |

`pytest checks` doctors a record against each new rule.
