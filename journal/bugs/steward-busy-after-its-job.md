# A steward was busy long after its job

**Found by** a model, in [a night on 400 machines](../night-under-faults.md).

**Symptom.** One steward had all of a core 95 s after the job's end. No result was late for it.

**Cause.** Not found.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** None. It has not been repeated.
