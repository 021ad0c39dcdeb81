# The test of a huge batch needs a quick machine

**Found by** a run on a busy machine. `nothing_better_is_saved_after_a_fresh_result_of_a_huge_batch` failed once.

**Cause.** Besides its promise, the test requires that its job of 15 s gains something and has a fresh result, so that it compares anything at all. With two or three copies on one core, four of five failed on
just those two assertions, and none on the promise. The job had run out of time, and said so.

**Not changed.** Following such a job with a longer one was tried and taken back: a build that gains nothing in 15 s would have passed. The test passed with two busy cores to itself, and
needs about one.
