# The client's memory budget refused what fitted, and still let many threads abort

**Found by** a tester of the [fix for large batches](large-batch-killed-the-client.md).

**How it showed.** Under `ulimit -d 3000000` a circuit of a million gates was refused, though the run before that fix peaked at 1,180 MiB. With `--threads 32` under 2.5 GB, a batch still aborted.

**Cause.** The budget halved the limit, set up to three quarters of the rest aside for threads, and then started all of them even if they needed more. So circuits paid for threads that could not fit anyway.

**Fix.** Threads give way first: they get at most half, and no more are started than fit into that. A `ulimit` counts for three quarters, since the allocator now maps little that it does not use:
in twelve runs the data segment was 1.1 to 1.5 times the resident peak.

**Cost.** A local batch on a machine with under about 400 MiB a core runs on fewer threads. The estimate is still no guarantee.

**What failed.** Counting 128 MiB a thread: the batch under 2.5 GB still aborted, on five threads. And charging at most half of the limit for the process and its one thread: the next tester's batch aborted under
`ulimit -d 700000`. They now get up to seven eighths (`a_small_limit_pays_for_the_process_and_one_thread_first`).

**Test.** `a_batch_that_fits_in_memory_is_taken_whole_on_as_many_threads_as_fit`. The build before refuses both of its circuits.
