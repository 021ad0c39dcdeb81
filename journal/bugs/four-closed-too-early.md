# A fresh best was lost when four replicas took a closure without the fifth

**Found by** a tester of the [fix for new disks](new-disk-closed-too-early.md).

**How it showed.** A closure was half saved, and three other replicas showed a better best as fresh. Two of those were restored from older copies, and the third started 6 to 10 s
after the rest. `fetch` then gave the bare input as fresh. So it did if a slow client's closure came while the four ran, and in the simulation if the third sent nothing for two minutes.

**Cause.** A replica put off its first closure only until it could go on stale, or for two minutes. The restored ones then fixed their ceilings below the best that they had once held,
and outvoted its last holder.

**Fix.** A replica that takes its first closure before it has the ceilings of enough peers logs a deferral first, and ends that once it has caught up (`store/src/deferral.rs`).
In between its ceiling rises with what it copies, and none of its answers counts towards a fresh read. A confirmed closure ends a deferral at once.

**What lost.** Waiting for the fifth keeps the four from saving or answering at all, since none could copy past the closure. A deferral in memory alone is lost if the four restart.
Deferring on every new disk would wake each closed group on all of its nodes, so the wait stays for that case.

**Cost.** Protocol regraft/8, and a new note. Such a replica saves two of them, which wakes its peers.

**Limit.** A closure that is already in the log at a start is not deferred. That matters only if damage has taken an earlier selection from that log, or if the copy is of a disk
that was replaced before its seat held the selection. [Both are fixed apart](closed-log-with-a-low-ceiling.md).

**Tests.** `a_fresh_best_outlives_two_restores_and_a_closure_while_its_third_holder_is_away` (cluster); `four_that_take_a_closure_do_not_outvote_the_best_that_the_fifth_has`,
`a_best_outlives_its_last_holder_telling_of_it_and_then_staying_away` and `a_fresh_best_outlives_two_restores_however_the_replicas_come_back` (sim). All fail without the fix.
`a_ceiling_rises_no_further_once_its_replica_has_caught_up` (sim) guards the deferral's end.
