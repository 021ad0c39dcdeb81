# A client that ended for lack of memory filled the rest with threads

**Found by** a developer, when `a_client_that_nears_its_limit_ends_the_job_and_writes_every_result` failed on a loaded machine.

**How it showed.** Under `prlimit --data`, a job of 100 circuits stood still for 10 s after its search was ended. In 2 of 24 runs it died with "failed to allocate an alternative stack", and lost results.

**Cause.** All circuits end at once, and each took a thread for its last work and for its sync. Their stacks of 2 MiB used the margin of 32 MiB within 0.2 s.
Everything else then waited until idle threads had ended, and a thread that was just starting could not wait.

**Fix.** Within its margin the client does such work on the threads that it has, and syncs four results at once in place of 32. The ending then took at most 8 MiB and 0.6 s, in 24 runs.

**Cost.** Only within the margin: writing is slower on a slow disk, and work on a large circuit can delay the client's calls.

**Test.** `a_client_that_ends_for_lack_of_memory_does_not_fill_the_rest_with_threads`.
