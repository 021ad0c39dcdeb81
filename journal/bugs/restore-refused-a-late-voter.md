# A whole restore refused a voter that came over 15 s late

**Found by** a model tester. Copies that are made one at a time are all old but the last. If the others elected a leader before they had heard that one, it was from another history.

**Cause.** Restored voters waited for the rest for only 15 s.

**Fix.** They wait until all voters answer, or until `cluster recover`. `status` names those that are missing. This only adds waiting to the start-up check.

**Cost.** A whole restore of seven or nine voters that misses one now takes `cluster recover`, as one of five always did. So does a blackout that misses one, if most folders have been moved to another disk since their last start.

**A new bug.** At first a `chown -R` before a blackout had that cost too, as a model tester found. A folder that is still in its place now waits for nobody: `a_blackout_after_a_chown_is_no_restore_and_may_miss_one_of_seven`.

**Test.** `restored_voters_wait_for_the_copy_that_was_made_last_or_for_a_recovery`. It replaces one that demanded the old end of the wait.
