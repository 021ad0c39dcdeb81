# A new job got no worker during the first passes of an older one

**Found by** a tester of jobs. With each worker in the first pass of 2M gates, a job of 15 s returned its input with exit 0.

**Cause.** A summons only shortened a lease, and a first pass outlasts its lease. Each summons also interrupted the stage that the pass was in. The waits before a summons
alone came to more than a tenth of a short job, and one ward that was out of reach held up the questions after all others for 2 s a round.

**Fix.** A worker in a first pass is not summoned. If the ward still waits, the node starts a relief thread for that job. All waits are parts of the job's time, and each question runs on its own.
Ending the first pass instead would lose it, again at each short job.

**Cost.** A node runs up to four search threads more than it was given, with their tiles' memory, until one of its own workers is done with its tile. A fifth new job at once waits.

**Test.** `a_new_job_is_searched_while_the_only_worker_is_in_a_first_pass`.
