# The thin client filled its margin with threads, and a stand-in ignored its gates

**Found by** `a_client_with_31_mib_left_does_not_fill_them_with_threads` and `fetch_takes_circuits_in_turns_that_fit_and_fails_only_one_that_cannot`, which failed now and then.

**How it showed.** With 31 MiB left, the client grew by 30 MiB as 100 results ended, in two of two runs on four loaded cores. A `fetch` in 400 MiB aborted on a file of 16 kB that stands for 4 million gates.

**Cause.**
- Each step of a download and of a check went to the runtime's pool for blocking work, which starts a thread whenever none is idle. A thread that has just woken its caller is not idle yet. So three results under way took far more than three threads, each with a stack and a heap.
  Only a local run set the flag by which the [earlier fix](threads-took-the-last-memory.md) spares threads.
- A stand-in waited for a turn by its gates, but was refused only by its file's size.

**Fix.** Within its margin the collector does those steps on the thread that it has, and syncs on its few threads for computing. A stand-in is admitted by its gates, and fewer begin while memory is short.
While it waits for the larger turn it holds no long text.

**What failed.** A bound on the downloads alone, and then a count of the pool's stacks. Neither bounds the threads.
With the steps in place, but the syncs left to that pool, no thread started, and 4 of 20 loaded runs still failed. The pool had 30 to 60 idle threads from the upload, which took the syncs in turns, and each grew a heap.
Without those the client grew by 10 to 17 MiB, in 12 loaded runs.

**Cost.** Each step reads the process's size. Within the margin, a large check delays the client's calls. A stand-in reads a long text twice if that stands for over twice the usual gates.

**Tests.** Those two, and `a_fetch_that_stands_in_for_owners_goes_by_gates_and_not_by_the_files_size`, in which no circuit can have an owner.
