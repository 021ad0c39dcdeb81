# Notes of fetched results came too late, or were skipped

**Found by** two testers of the record, both models.

**How it showed.** All three cases need a library whose results are spelt.

- A `fetch` was held up until its job had ended. Later ones then gave 487 gates where the final result had 499.
- A client that was cut off from its group closed its job. A fresh `fetch` gave 14 gates, and after one more diff 15.
- After an outage of 0.3 s at its start, `store export` gave 15 as fresh where the final result had 14.

**Cause.** A note counted whenever it came. Readers took a closed job for one whose best cannot change, and noted nothing. An export took a failed look-up of its job for a group that has none.

**Fix.** The [final record](../final-means-recorded.md) names the last note that counts, and only that record ends the noting. A reader looks for the job's end after its note as well as before.
An export takes its job from the survey that decides whether it is fresh.

**Cost.** One more read of the catalogue for each note. The first fetch of a finished job of an earlier release may save notes.

**Tests.** `freshness::spelling::notes` (cluster).
