# Each job that was had back made the catalogue five times as long

**Found by** the tester of disks and deletions, a model. It came with [setting aside](../setting-aside.md).

**How it showed.** Five uses took the log from 74 kB to 239 MB.

**Cause.** Each node enters all notes anew, peers copy all five sets, and the next rewriting kept the duplicates.

**Fix.** A rewritten log has each note once.

**Cost.** The first use still leaves five copies of each note. Later ones add none.

**Test.** `getting_a_job_back_again_and_again_does_not_multiply_the_catalogue`
