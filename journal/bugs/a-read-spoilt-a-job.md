# An export got dearer, and a fetch made a job stale

**Found by** the testers of the store, of jobs and of the record, all models. None used a fault. Only the count of all gates differed.

| How it showed | Cause | Fix |
|---|---|---|
| A fresh `store export` had 438 gates, after one with 435. | The [notes of written results](dearer-once-spelt.md) left export out. | The export of a job's circuit takes the same way as `fetch`. |
| After a `fetch` during a job, `optimize` called its result stale. | It read the notes only after writing. | It goes back to a cheaper noted result before it publishes. |
| One `fetch --inputs --coupling all` made every later result stale. | It noted the cost of unturned gates, which no other writer could reach. | A result for another coupling is noted under a name of its own. |

A note that proves to be no cheaper is now passed over, so a job that an earlier release has spoilt reads as fresh again.
A reader whose circuit has ended with another best meanwhile notes nothing, and is stale, since the final result may be written already.

**A wrong guess** was that groups from `store create` need notes too. They are written in the gates that they are stored in.

**Cost.** A read of the catalogue before each note, and a second check of the circuit when `optimize` goes back. An export, like a fetch,
now gives the input if a job's best is deeper and removes no two-qubit or T gate.

**Left.** `optimize` gives going back half of the time that it has left, and 1.5 s at most. A large circuit needs more, so its dearer result is still stale,
and `fetch` gives the cheaper one. The same goes for a note that is saved while the result is being written.
`known_issue_a_job_with_no_time_to_go_back_to_a_fetched_result_ends_stale` shows the first.

**Tests.** `a_later_export_is_no_dearer_once_it_is_spelt`, `a_job_ends_with_the_cheapest_result_that_was_fetched` and `a_fetch_for_another_coupling_makes_no_other_result_stale`.
