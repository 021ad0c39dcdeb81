# A slow disk overran `--time`

**Found by** a reading of the manual's limits, and shown by delaying each `fsync` of the client.

**Cause.** A sync was timed only at the start, and counted as 0.3 s at most. Syncs could claim a quarter of the time. A result and the reports
waited for at least seven in a row, and none could be given up.

**Fix.** A trial sync is timed fifty times in a job, and the cutoff follows the quickest of the last three (`files/disk.rs`). One result's syncs may claim
65% of the time. A result's files are synced side by side, as are the reports, on threads that can be left behind. If the time is nearly up and
no sync has ended for 5 s, the remaining inputs fail and the reports are written unsynced. No name is given to a result
that is not synced, so the folder holds pairs that verify.

One run each, with `--time 10s --threads 4` on a busy machine:

| Each sync takes | Circuits | Before | After |
|---|--:|---|---|
| 1 s | 5 | 17.8 s | 9.9 s, all written |
| 0.5 s, from the third second | 5 | 15.5 s | 9.9 s, all written |
| 60 s, from the fourth second | 5 | Minutes | 9.7 s, exit 1 |
| 0.1 s | 3,000 | 22 s | 15.9 s, all written. With `--time 30s`, 24 s. |
| What the disk takes | 3,000 | 8.7 to 9.4 s | 9.0 to 9.1 s |

**Cost.** A slow disk shortens the search. A result that a stalled one cannot take is lost, unless a checkpoint or a cluster has it. On a cluster,
a disk that becomes slow during the job can make results stale.

**What failed.** Giving up a disk that was merely slow, after 2 s with no sync under 50 ms, kept every deadline. But on a busy shared disk it failed most of
an ordinary batch (`nothing_better_is_saved_after_a_fresh_result_of_a_huge_batch`), which is worse than being late. A new thread for each sync cost 0.4 s in a
batch of 3,000, so the threads are kept.

**Still open.** A result that is late for want of a core, or of a quicker disk, is still written, since giving those up
[threw whole runs away](pause-discarded-batch.md): `known_issue_a_busy_machine_overruns_the_time`. With 4 and 12 busy loops started on its two cores a third of the way in, a run took 14.0 and 15.5 s of 15.
A cutoff that follows the load was not built: the workers have their end by then, so each burst would make results stale. A stall that begins in the last moments is waited for
up to 5 s. A `--rewrites` file in another folder is always synced.

**Tests.** `a_disk_that_stays_stalled_is_not_waited_for_and_the_old_pair_stays`,
`a_stalled_sync_fails_the_late_results_and_leaves_the_old_pair_and_a_report`, `a_disk_that_becomes_slow_brings_the_cutoff_forward`, and those of `files/disk.rs`.
