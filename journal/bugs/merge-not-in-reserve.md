# Merging another run's rewrites overran `--time`

**Found by** a reading of the fix for [a shared file](shared-rewrites-lost.md).

**How it showed.** A run began with an empty `--rewrites` file, and another left 16 MiB there. It took 5.07 and 5.11 s of 5.

**Cause.** The time kept back followed only the file as it was at the start.

**Fix.** As much again is kept back, and at least 0.3 s. The same runs took 4.82 and 4.92 s.

**Cost.** So much less search with `--rewrites`, and at most a quarter of the time.

**Test.** `a_run_that_starts_from_nothing_keeps_time_back_for_what_others_save`.
