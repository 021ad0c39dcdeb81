# A job's end shut out saved diffs, and called the result fresh

**Found by** a tester of the fix that brought [closures](final-result-beaten.md). With the extractor's node paused in the last 2.5 s of a job of 4 s,
the result was fresh in 6 runs of 6, and up to 1,700 of 5,500 saved diffs were never chosen.

**Cause.** The client closed a group at a fixed moment, at whatever selection it had. It did not ask whether the saved diffs had been weighed. Workers also
hold their diffs back while a steward is silent, and saved them after the closure.

**Fix.** A group is closed only once a steward has weighed the diffs that a majority holds (`job/src/regions/weighing.rs`). The same goes for groups that a round
has left. Workers' time for their last diffs runs only while they have a steward, and a new steward gets the time to hear of them (`client/track/lull.rs`).
Otherwise the group stays open and the result is stale. In the same runs it is now stale, and a later `fetch` is fresh and up to 6% cheaper.

Two flaws would have made a steward's word untrue. It counted diffs as dealt with after the first part of a large change. And it solved the conflicts
among its last diffs only at its next selection, which on a quiet group could be a minute away.

**What lost.** Reopening a closed group would take back "fresh is final". Asking only the steward would make a result stale whenever an idle group's steward
is dead, so the other replicas pass on what their probes have been told.

**Cost.** One more round trip for each group at the end. A result is stale if the steward of a busy group is lost in the search's last 1.5 s or so.

The promise check's `unreachable-late` pauses three nodes in that stretch, and demanded a fresh result of every circuit with a majority. It failed on the two
whose steward was paused; a later `fetch` took one of them from 17,221 gates to 15,041. The judge now excuses that case alone, and demands the `fetch`
(`checks/test_judge_late.py`).

**Tests.** `a_diff_that_no_extractor_has_weighed_keeps_its_group_open_until_one_has` and `only_time_with_a_steward_counts_for_late_workers` (job);
`a_job_whose_extractor_is_paused_at_its_end_loses_no_saved_gain` (regraft).
