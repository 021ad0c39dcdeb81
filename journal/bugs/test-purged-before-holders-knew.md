# A test purged a job before its holders had seen it hidden

**Found by** CI, in `deaths_in_turn_lose_no_diff_that_was_saved_before_or_between_them`.

**Symptom.** In about half of its runs, the copies of the purged job were not deleted.

**Cause.** The test purged the job milliseconds after deleting it. A holder that has not seen a job hidden can take its purge for that of a copy of the cluster, and have it hidden again. That is by design, and loses nothing.

**Wrong guess.** The test had failed twice before, and was taken for sound after four passes in a row.

**Fix.** The test waits until each holder hides the group. It then passed 10 of 10 runs, beside 5 of 10 without the wait. Seven other tests purged as soon, so that wait is now in `purge_job`, which all of them call.

**A second race.** The test still failed in about one run of eight once recoveries had changed. I guessed that a third node had got a seat, and that was wrong. Control's log showed `Delete`, a node's `Join`, `Doubt`, and then the purge. A holder had found the deletion in its first orders after the recovery, and doubted it, as it should. That moved the job's fence, so control refused the purge. `purge_job` took the new fence for a purged job. It now goes on with that fence.
