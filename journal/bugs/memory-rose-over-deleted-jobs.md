# A node's memory rose from job to job, though each was deleted

**Found by** a check of the fix for a node's memory after a job. It is no leak, and nothing was changed.

**How it showed.** Over five deleted jobs, an idle node went from 140 to 201 MB.

**Measured.** Three nodes with one search thread each ran 40 different jobs of 300,000 gates, each deleted at once. These are the means of their anonymous resident memory, 25 s after a job.

| Jobs | 0 | 1 | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 40, and 165 s idle |
|---|---|---|---|---|---|---|---|---|---|---|---|
| MB | 55 | 100 | 122 | 158 | 232 | 305 | 348 | 362 | 382 | 405 | 263 |

A second run, of 30 jobs, counted the bytes that were allocated and not freed.

| | At the start | After the last job | After two idle minutes | Resident then |
|---|---|---|---|---|
| Two nodes with the program's allocator | 28 MiB | 290, 241 | 64, 64 | 207, 280 |
| One with the system's alone | 28 | 280 | 64 | 253 |

**Cause.** Workers keep the rewrites that they have found, so that a job starts from the last. That index is halved whenever it passes 256 MiB, and cut to 24 MiB after two idle minutes. Besides it, 30 jobs left 12 MiB;
the search's tables, of which there is a fixed number, are filled on first use. The rest is free room in pages that the surviving rewrites pin, under either allocator.

**Not tried.** Copying the survivors into fresh pages might give that room back. It is bounded by the node's peak, and the next job reuses it.
