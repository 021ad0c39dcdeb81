# A fetch that could not be recorded beats a later one

**Found by** a model tester of partitions.

**Symptom.** Three replicas of a running circuit are cut off from control, and save a diff. Only two holders of the job's files are on their side. `fetch` there writes 36 gates, warns, and exits with 1. A later `fetch` on control's side writes 38, and exits with 0.

**Cause.** The first result has no majority to record it, and `fetch` [always writes what it has](../all-that-is-on-record.md). The other side has read all that is on record.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** None.
