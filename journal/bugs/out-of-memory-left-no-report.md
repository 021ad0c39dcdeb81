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

## The same on the line of `296f3b10`

**Cause.** The report was written last, by the process that had just been aborted or killed. With 60 MB for 300,000 gates it exited with 2, and nothing said which results were finished.

**Fix.** Before its first thread, the run forks a watcher, and sends it one line for each input that it finishes. If the run dies, the watcher writes the report and removes the `.part` files.
After an abort the run waits for that, and exits with 1. After a kill the report follows a moment after the exit, and a run that had finished nothing leaves an earlier report alone.

| Not chosen | Why |
|---|---|
| Writing it in the abort's handler | That has no memory, and never sees a kill. |
| A parent that supervises the run | The user's `kill -STOP`, `prlimit --pid` and look at its memory would reach the wrong process. |
| A provisional report, kept up to date | It replaces the last run's report before this one has anything, and scripts take the file for a sign that the run has ended. |

A kill of the whole process group or container takes the watcher too. Finished results and checkpoints are on disk even then.

**A wrong guess.** The watcher first loaded the built-in library, only to name it in the report, and ran out of memory itself.

**Tests.** `a_client_that_runs_out_of_memory_all_the_same_leaves_a_report` and `a_killed_run_reports_what_it_has_finished_and_else_leaves_the_earlier_report`.
