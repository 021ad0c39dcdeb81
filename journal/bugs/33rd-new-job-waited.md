# A 33rd new job waited for an older one's first pass

**Found by** a reading of the code against the promise that a new job gets a worker within a tenth of its time, whatever else runs.

**Cause.** A node had [32 reliefs](fifth-new-job-waited.md) at most, however much memory it had. The waits before a relief come to a twentieth of the job's time, so they are within the promise.

**Fix.** Only memory bounds the reliefs. At first nothing was set aside for them, and [they could end the node](reliefs-aborted-a-node.md).

**Cost.** A first pass may share its core with one thread for each new job. A node that is short of memory still has only four, and a fifth job waits for another warden.

**Left.** [That fifth job](extra-workers-kept-to-their-jobs.md).

**Test.** `each_of_many_new_jobs_gets_one_extra_worker`, now with 100 jobs (worker).
