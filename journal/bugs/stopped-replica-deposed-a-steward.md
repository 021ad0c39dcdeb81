# A replica that had been stopped could depose a steward that was well

**Found by** a reading of the code, for the causes of takeovers from live stewards. The larger cause, replicas that were cut off, [was mended earlier](../takeovers.md#the-nights-158).

**Cause.** If a replica was stopped or starved during its probe, its timer ran out before it had read the answer. It then found the steward's node idle and itself quick, which means
a takeover at once.

**Fix.** A probe waits in eight parts, so a stop uses up one of them at most.

**Cost.** A starved replica takes longer over a probe. A steward that really is late on an idle node is still replaced while alive, as promised.

**Test.** `a_prober_that_is_stopped_does_not_find_the_steward_late` (job). It was not shown on real processes, where the stop must fall within a probe.
