# Later diffs stood in for one that was unweighed

**Found by** a tester of [the fix for fresh reads](fresh-before-extraction.md). With one link of the steward's node cut and a second client saving, up to half of the fresh reads
lacked a diff that had been saved before they began.

**Cause.** Readers, closers and probes compared one replica's count of diffs with another's. Replicas get diffs in different orders.

**Fix.** Replicas are compared by their vectors of entries. A count is compared only with one of the same replica. A probe names entries too, so that what
another replica passes on is exact.

**Cost.** Each round of a replica copies two vectors, and each answer carries them.

**Test.** `later_diffs_do_not_stand_in_for_one_that_the_steward_lacks` (job).
