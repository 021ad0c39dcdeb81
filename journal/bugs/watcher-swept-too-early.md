# A run that ran out of memory left its hidden files

**Found by** `a_client_that_runs_out_of_memory_all_the_same_leaves_a_report`, once, in CI.

**Cause, by reading.** The watcher removes a dead run's parts once it has a new parent, and only if it gets their lock. Linux gives it that parent as soon as all of the run's threads have begun to exit.
One of them may still be freeing the memory, and closes the files only after that. The lock is then still held.

**Fix.** The watcher also waits until each thread has gone or is a zombie.

**Cost.** Some milliseconds after such a death.

**Test.** The same one. No test makes the race certain.
