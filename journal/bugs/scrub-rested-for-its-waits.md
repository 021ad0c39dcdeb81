# The scrub rested ten times as long as it had waited

**Found by** a model, while it looked for the cause of [a test's failure](rot-test-lost-its-cache.md).

**How it showed.** After a pass had waited 4 s for a busy replica, the next was due 40 s later. A node that was paused for a day in a pass would not have scrubbed for ten.

**Cause.** The rest was a multiple of the pass's time by the clock.

**Fix.** It is a multiple of the pass's own pauses, which depend only on what it has read.

**Cost.** A slow disk is scrubbed for a larger share of its time. The mean rate stays under 0.4 MiB a second.

**Test.** `a_pass_of_the_scrub_that_was_held_up_does_not_put_off_the_next`
