# A postponed night ended without the gain of its `--from`

**Found by** a model tester.

**How it showed.** No node could stage a file until after the deadline. The job then ended final at the input's 1,615 gates, where the night before had 661.

**Cause.** Carrying had a share of the time that was left, which was none.

**Fix.** An owner counts on at least half of the job's time for it, and after the deadline on all of it, and on 30 s at least.

That alone mended nothing: the cutoff then ended the first round before the carried diffs were checked. So it waits up to 30 s for them.

**Cost.** A circuit that begins in the second half of its job can be final later than `--time`, by what carrying takes.

**Tests.** `test_a_night_that_begins_after_its_deadline_has_the_gain_of_the_last`.
