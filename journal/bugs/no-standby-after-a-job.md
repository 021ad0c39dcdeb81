# A worker got no standby after its job had ended

**Found by** the promise check, on the work towards 0.3.0: a worker idled for 11 to 14 s. The first guess, that the check's fault was the cause, was wrong.

**Cause.** Only a worker with no tile asked for a standby. One whose job had ended still had that job's tile, so it was told to wait while the only other circuit had its first pass.

**Fix.** It asks another job for a standby too. Between two rounds of one job it still waits, since a crowd would ask for hundreds of tiles that are of no use a moment later.

**Cost.** One more tile for each worker that changes jobs during a first pass.

**Test.** `a_worker_whose_job_has_ended_takes_a_standby_of_another`.

**Left.** A worker that was cut off, and had [tried everything on its tile](cut-off-worker-had-nothing-to-try.md), still idled.

## The same on the line of `296f3b10`

**Found by** the promise check `control-away`: a worker idled for 11 to 14 s. The first guess was the absence of control. A trace showed that it had no part in it.

**Cause.** Only a worker with no tile asked for a standby. One whose job had ended still had that job's tile, so it was told to wait while the only other circuit had its first pass.

**Fix.** It asks another job for a standby too. Between two rounds of one job it still waits, since a crowd would ask for hundreds of tiles that are of no use a moment later.

**Test.** `a_worker_whose_job_has_ended_takes_a_standby_of_another`.
