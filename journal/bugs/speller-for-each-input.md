# A batch of thousands was not read in time under a hardware library

**Found by** a tester of the fixes to the deadline.

**How it showed.** Of 5,000 circuits under `rz-sx-x-cz` with `--time 12s`, 1,500 to 2,700 failed as unread or unwritten.

**Cause.** For each input, the check of the limit on gates spelt every kind of gate anew, which took 6 ms. What was late was then given up.

**Fix.** That is done once for a job, and late results are written (`pause-discarded-batch.md`).

**What is left.** On a busy machine that batch is written whole but late, in 13 to 18 s. The speller is still set up for each
result, and the largest circuits are still written last.

**Tests.** Those of `pause-discarded-batch.md`. No test times the reading.
