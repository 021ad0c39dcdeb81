# A worker on a slow link asked for ever more first passes, and got none

**Found by** a tester of the fix for [stuck stewards](stuck-steward-held-workers.md).

**How it showed.** Behind 150 kB/s, seven of eight circuits of 100,000 gates went unsearched in 70 s. The build before that fix searched them all.

**Cause.** A first pass that took over 3 s to arrive looked like a stuck steward. Each further request brought another onto the same link, until all ran out of time.

**Fix.** A worker makes no further request while its node has had a part of an answer of 16 KiB or more in the last 3 s.

**Cost.** On a node that keeps receiving such answers, a stuck steward can still hold a worker for 20 s.

**Tests.** `only_a_long_answer_counts_as_a_download`, and `a_worker_behind_a_slow_link_asks_for_one_first_pass_at_a_time`, seen to fail.
