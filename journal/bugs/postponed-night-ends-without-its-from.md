# A postponed night ends without the gain of its `--from`

**Found by** a model tester of the last fixes.

**Symptom.** No node could stage a file until after the deadline of a job with `--from latest`. Once that was mended, the job ended final at the input's 1,615 gates, where the night before had 661. `fetch` exited with 1 and blamed busy machines. The next night started cold.

**Cause.** An owner that begins after the deadline has no time left for carrying, and `--from latest` then takes that job.

**Fix.** None yet: it is [open](../../README.md#known-issues), so no fix has confirmed the cause.

**Test.** None.
