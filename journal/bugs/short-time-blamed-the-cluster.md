# A time too short for an answer was blamed on the cluster

**Found by** a model, in writing a test of short times.

**How it showed.** With `--time 25ms` a sound cluster gave "cannot reach the cluster" in about 3 of 7 runs. With a time that loading had used up, a job sometimes began all the same.

**Cause.** The time was blamed only if three quarters of it had gone before the greeting, however little the rest was. A wait of no length can still succeed, since timers are coarse.

**Fix.** Silence of under a second is blamed on the time. A refused connection is still the cluster's. With no time left, nothing is asked.

**Cost.** A silent cluster is not named in a job of about a second or less.

**Tests.** `a_silent_cluster_is_blamed_only_if_it_had_the_time_to_answer`, `a_time_that_is_too_short_for_any_search_is_not_blamed_on_the_cluster` (cluster). Only the first fails every time without the fix.
