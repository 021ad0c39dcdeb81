# A job ends stale after a partition in its first pass

**Found by** the promise check: `minority-early` failed in 4 of 8 runs of `216c606` and `ba9bfac`, and in 2 of 6 of `4d24b59`, all beside other work.

**How it showed.** The partition had healed 25 s before, and the result was checked and had gained as it should. But it was marked stale.

**Cause.** Not established. In the one failed run whose logs were read, the steward that had taken over took no turn for 5.7 s, just when its last review was due.
Two stewards had each leased a first pass, so that review may have had very large rivals to weigh.

**What failed.** [Twice the time for a last review](bug-last-review-had-no-slack.md) is not enough.

**Still open.** Only that scenario shows it, and not in every run, so it has no test that is expected to fail.
