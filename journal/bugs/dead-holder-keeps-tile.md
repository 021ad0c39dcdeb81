# A worker that died with a reported harvest kept its tile for 20 s

**Found by** the promise check's `churn`, once, on loaded cores. The only worker was killed while it saved a large harvest. The next joined a second later, and spent the job's last 15 s on a small
circuit. Ten seconds after the kill the client still showed two workers, and the workers had reported 1,535 more diffs than were saved or found to be duplicates. Only time was lost.

**Cause.** A worker reports a harvest to the steward and then saves it. While a lease awaited a reported diff, `Leases::settle` ignored its heartbeat and waited 20 s for that diff.
The dead worker's tile left no room, so every other worker was told to wait.

**Fix.** A held lease also lapses while a diff is awaited, if its heartbeats have stopped and no diff of anyone's has reached the extractor for 3 s. A live holder always beats, so a run without faults is as before.

On five stores, with 40,000 gates and the only worker killed between a report and its save, the next worker had a tile after:

| | Seconds |
|---|---|
| Before | 20.2, 20.1, 20.1 |
| Before, but killed after the save | 3.1 |
| After | 2.9, 3.0, 2.9 |

**Cost.** If such a holder was only paused or cut off, another worker may find its unsaved wins again. That was already so for a silent holder that had not reported them.

**Returned tiles and first passes** were at first left to wait 20 s. A live worker stops beating once its last harvest is saved, so the steward cannot tell a death from a lag of its own replica,
and leasing such tiles at once [did harm](../leases.md). But a replica that lags still takes in diffs. So the one rule now holds for every lease. If the steward's replica takes in nothing
for 3 s after a harvest was saved elsewhere, that tile may be searched twice.

**The judge** crashed on this record, which has a join and no result. It now reports a violation.

**Tests.** `a_holder_that_dies_with_a_reported_harvest_loses_its_tile_once_no_diffs_come`, `test_a_join_with_no_result_after_it_is_a_violation`, and
`a_worker_that_dies_as_it_gives_a_tile_back_does_not_hold_up_its_circuit`.
