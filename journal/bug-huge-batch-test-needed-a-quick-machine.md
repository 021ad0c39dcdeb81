# The test of a huge batch needed a quick machine

**Found by** a run on a busy machine. `nothing_better_is_saved_after_a_fresh_result_of_a_huge_batch` failed once.

**Cause.** Besides its promise, the test requires that its job of 15 s gains something and has a fresh result, so that it compares anything at all. With two or three copies on one core, four of five failed on
just those two assertions, and none on the promise. The job had run out of time, and said so.

**Fix.** The test was wrong. Such a job is still checked, and is followed by one that is three times as long, twice at most. Any result that is beaten fails the test at once, and so do three jobs with nothing to compare.
