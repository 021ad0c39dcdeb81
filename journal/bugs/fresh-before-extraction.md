# A read was fresh though saved diffs were still unweighed

**Found by** a tester of the store. The first `store best` of a group that began asleep lacked its last diffs, and was not marked stale. So did any read
while the extractor was paused, dead or behind.

**Cause.** A read was fresh once a majority agreed on the best *selection*. Nothing tied that to the saved diffs.

**Fix.** A read of an open group waits for [the same word as a closure](closed-before-extraction.md), and reads again. If no new diff comes meanwhile,
it also waits for a review that is due, in which a better rival of a chosen diff wins.

**Cost.** A read of an open group takes three round trips and the extractor's lag, or a takeover. It is stale after `--timeout`, or 1 s in a watch.
After a restart, the first read of a large open group waits for its extractor to be built. A closed group costs what it did.

**Tests.** In `tests/cluster/extraction.rs`: `the_first_read_of_an_old_group_after_a_start_has_its_last_diffs`,
`a_fresh_read_has_the_diffs_that_were_saved_while_the_extractor_was_paused` and `a_better_rival_of_a_chosen_diff_wins_after_a_restart`.
