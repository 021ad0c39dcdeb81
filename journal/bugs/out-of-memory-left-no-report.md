# A run that ran out of memory left no report

**Found by** a tester of results, which is a model.

**How it showed.** With 60 MB for 300,000 gates, `optimize` exited with 2, left `.part` files, and nothing said which results were finished.

**Cause.** The report was written last, by the process that had just been aborted or killed.

**Fix.** Before its first thread, the run forks a watcher, and sends it one line for each input that it finishes. If the run aborts for memory, the watcher writes the report and removes the `.part` files, and the run exits with 1.
If it is killed, the watcher does so only if the kernel's count of kills for memory has risen.

| Not chosen | Why |
|---|---|
| Writing it in the abort's handler | That has no memory, and never sees a kill. |
| A parent that supervises the run | The user's `kill -STOP` and `prlimit --pid` would reach the wrong process. |
| A provisional report, kept up to date | Scripts take the file for a sign that the run has ended. |
| A report after any kill, which was built first | Whoever kills a run and then reads or removes its folder would race with the watcher. |

**Cost.** One more process for each `optimize`.

**Left.** A refused block is still waited for, up to 20 s, since that usually saves the run. An unfinished circuit keeps only its last checkpoint, or what its cluster has. A kill of the whole control group takes the watcher too.

**Tests.** `folder::deaths` (local). A file stands for the kernel's count there: a real kill by a control group was not tried.
