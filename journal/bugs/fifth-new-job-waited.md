# A fifth new job waited for an older one's first pass

**Found by** a reading of the fix for [new jobs](new-job-waits.md) against the promise that each gets a worker within a tenth of its time.

**Cause.** A node had four reliefs at most, since nothing else bounded the memory of their tiles.

**Fix.** Tiles now follow the [memory that is left](node-memory-unbounded.md). So a node has up to 32, and four only while it is short of memory.

**Cost.** A first pass may share its core with that many more threads. A 33rd new job at once on one node waits for another warden.

**Test.** `each_of_many_new_jobs_gets_one_relief` (job). It fails with four seats.
