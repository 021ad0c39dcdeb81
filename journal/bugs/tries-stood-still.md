# The count of tries stood still while workers searched

**Found by** CI. `a_leader_that_is_killed_is_replaced_within_5_s_and_nothing_pauses` failed with "nothing was tried", which reads as if search paused with the leader.
With its two siblings beside it on four crowded cores, 10 of 58 runs of the three failed so.

**Cause.** A worker added to the readings `tries` and `search_seconds` only when a stretch of search ended. A stretch lasts a lease, and a walk may go on for 3 s more. The tests look for 1.8 s.
No fault is needed. On seven nodes on those cores, one node's `tries` stood still for 6.9 s while its search thread used 1.1 s of processor time, and the sum of all seven for 1.3 s while theirs used 3.1 s.

**Fix.** The search tells its tries wherever it looks at its stop signal, which a walk does every 256 tries. The worker adds them and their processor time to the node's totals once in 2,000 tries, about a millisecond.
The search reads nothing back. Shorter stretches would have changed what it does.

**Result.** None of 60 runs failed so, though the machine's load fell during them. In the same poll the sum stood still for one interval at most, 0.4 s.
With `--tries`, results and proofs of 400 and 5,000 gates are the same bytes as before. The cost in speed was not measured.

**Open.**
- Work that never looks at the stop signal shows only when it ends. One node's `tries` still stood for up to 2.4 s of processor time. Four samples of such a node's stack were all in `shorter_sum` of syndrome decoding, where one call took about a second. A stop waits as long.
- On those cores `so_is_one_that_is_cut_off` also fails at `slowest < ELECTION`: in 2 of 18 runs before the fix and 1 of 20 after. The slowest save took 2.23, 2.24 and 2.27 s, which looks more like a timeout than like load. It [was one](save-waited-for-a-cut-off-replica.md).

**Test.** Those three, unchanged; `progress_is_told_within_walks_and_changes_no_result`; `tries_show_before_their_search_ends_and_each_counts_once`.

`shorter_sum` now looks at the stop signal after every 65,536 values that it tries, and tells its tries then. Test: `the_search_for_a_shorter_sum_ends_at_a_stop`.
