# A circuit with one dead and two stale replicas never ends

**Found by** a model tester of [the new closing](../final-means-complete.md), which brought it in.

**Symptom.** One of five replicas was killed, and two others were restarted together. They went on stale, and saves worked. 80 s after its deadline the circuit was still `running`, with no `error` and a new owner every 31 s. On seven nodes it was postponed until the dead node returned.

**Cause.** By reading: `attendance` calls a region stale only if the first three replicas that answer are all stale. With two of each kind, the owner waits for a fresh read that needs three.

After the same fault a circuit in regions is never cut again, since a cut needs every region to be vouched for by all. In a job of 80 s that left 1,118 and 1,156 `cx` against 1,092 and 1,107, which is within the noise.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_a_partly_stale_region_is_never_final`, which is expected to fail.
