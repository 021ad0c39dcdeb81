# A circuit whose replicas go on stale is never cut again

**Found by** a model tester of [the new closing](../final-means-complete.md), which brought it in.

**Symptom.** One of five replicas was killed, and two others were restarted together. No later round was cut. In jobs of 80 s that left 1,118 and 1,156 `cx` against 1,092 and 1,107, which is within the noise.

**Cause.** By reading: a cut needs every region to be vouched for by all, which a stale region never is.

**Fix.** None yet: it is [open](../../README.md#known-issues).

`known_issue_a_circuit_with_stale_regions_is_not_cut_anew` shows what is still open.
