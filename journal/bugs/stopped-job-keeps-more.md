# A stopped job keeps more gates than a short one

**Found by** a model, in [measurements of the laps](../laps-that-were-lost.md).

**Symptom.** A job that is stopped after a tenth of its time keeps 3.9% more gates than one that was given that tenth: 16% more if routed, and 45% for one spin chain.

**Cause.** An opening lap and the search for periods are sized by the job's time, and save only at their end.

**Fix.** Periods and the rerouting of wide tiles now [save early](../saving-early.md). The figures above are from before that. The rest is [open](../../README.md#known-issues).

**Test.** `known_issue_a_job_that_is_stopped_early_keeps_more_than_a_short_one`, which is expected to fail.
