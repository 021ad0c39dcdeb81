# After an upgrade, a better rival was never chosen if the best had more T gates than the input

**Found by** a tester of the operator's tools.

**How it showed.** `b029919` chose five diffs that each traded two `cx` for two T gates. After the upgrade a better rival of one was saved. The best stayed at 10, and fresh, though 8 was possible with fewer T gates.

**Cause.** Only a review can evict what an extractor began with. It started with no rotations to spare, so it took none of the old diffs, ended dearer and was dropped.

**Fix.** A review may go as far over the root's rotations as the best is. It replaces the best only if it is no further over than that is by then. Its extractor then goes on with the true count, so what it freed is not spent again.

**Cost.** None for a best within the bound, whose reviews are as before.

**Left.** The store takes such an outcome only as one change to the best. One that is still over the bound, and differs from the best by more diffs than a selection holds, is dropped as before.

**Tests.** `crates/job/src/steward/review/tests/rotations.rs`, on a log that `b029919` wrote.
