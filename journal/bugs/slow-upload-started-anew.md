# A circuit behind a slow uplink started anew for ever

**Found by** a tester of the record of requests, a model, as the rest of [the fix for slow regions](slow-region-never-sent.md).

**How it showed.** A client with 230 kB/s needed 50 s for 1.5 million gates. On nine storing nodes it sent 36 MB in 170 s, and nothing was searched.

**Cause.** A group was given up after 30 s if another node answered promptly, and the next had no longer. Only regions doubled that time. Spares had the same fault.

**Fix.** `Site::found_after` doubles the time for each attempt that has timed out: for whole circuits, regions and spares. The caller keeps the count, so no other error resets it.

**What failed.** A loop within `Site::found` lost its count at any other error. Its test, with a link for each of seven nodes, passed without the fix: once no other node seems prompt, a group is kept by luck.
The test now has one link and nine nodes, and counts the groups. Without the fix, luck still came early in three of six runs, so another test shows the doubling itself.

Nor can the client's link be told from a replica's by who answers late. A question waits behind the upload, so the replica that receives it looks slow either way.

**Cost.** The attempts that are given up may take twice as long as the one that succeeds. The tester's circuit was sent at the second attempt in one run. In another, on overloaded cores, that attempt timed out too, and the job's 170 s ended during the third.

**Tests.** `each_attempt_that_times_out_doubles_the_patience_of_the_next`, `an_input_that_takes_longer_than_the_patience_on_every_link_is_saved` (regraft).
