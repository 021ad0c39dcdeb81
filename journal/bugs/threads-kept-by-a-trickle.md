# A trickle of work kept all of a node's threads

**Found by** CI: `idle_groups_hold_no_file_and_no_thread` failed now and then. The product was wrong, and the test is unchanged.

**Cause.** A thread ended after 5 s without work. But a condition variable wakes the thread that has waited longest, so the scrub's work went to each in turn.
The test failed whenever a burst had started all 32.

**Fix.** Idle threads end once no work has needed all of them for 5 s. It is ported from `296f3b10`. Waking the newest waiter would need a condition variable for each thread.

**Cost.** A burst that comes after five quiet seconds starts its threads again.

**Test.** `a_trickle_of_work_does_not_keep_the_threads_of_a_burst`, seen to fail.

## The same on the line of `296f3b10`

**Seen.** `idle_groups_hold_no_file_and_no_thread` failed once in CI, and in 2 of 100 runs on five crowded cores.

**Cause.** A thread ended after 5 s without work. But a condition variable wakes the thread that has waited longest, so the scrub's work went to each in turn.
The test failed whenever a burst had started all 32. My first guess was a log left open, from a misread line number.

**Fix.** Idle threads end once no work has needed all of them for 5 s.

**Test.** `a_trickle_of_work_does_not_keep_the_threads_of_a_burst`
