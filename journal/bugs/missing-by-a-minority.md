# A saved parent was called missing while its holders were down

**Found by** `an_error_names_the_machines_to_start`, which failed about once in twelve runs on a busy machine.

**How it showed.** A root was saved on just the three nodes that then died. A save ended with "a record needs Root, which is missing",
and named no machine to start.

**Cause.** When its time ran out, the client reported the last refusal, though only a minority had lacked the record.

**Fix.** With most of the group down, that outcome is `unknown`, and names those nodes. It costs nothing.

**Test.** `a_parent_that_dead_machines_may_hold_is_not_called_missing`.

## Replicas that are up, but catching up

**Found by** `a_wiped_disk_waits_for_the_fifth_however_often_it_is_started`, which failed now and then in the same words.

**Cause.** The first fix counted only nodes that were down. Two wiped replicas and a dead one leave a minority too. So do paused ones.

**Fix.** At the timeout, `missing` stands only if most replicas answer pings and have not failed in another way. It costs nothing.
A tester of this fix found that its first version still counted a replica that had stopped on a running node.
Asking a majority for that very word was not chosen: each replica waits 2 s for a parent, so a short `--timeout` would never give it.

**Test.** `a_parent_is_not_called_missing_while_most_replicas_are_down_or_catching_up` and `..._down_or_stopped`.

## Replicas that have not answered yet

**Found by** `running_nodes_count_machines_as_the_cluster_file_has_them`, which failed CI once in the same words.

**Cause.** The second fix took a replica that had not failed for one that lacks the record. With two holders dead and a timeout of 3 s, one replica that was behind spoke for the third holder, which had not been asked.

**Fix.** `missing` takes that very word from a majority. The verdict at the timeout is gone.

**Cost.** With five replicas `missing` takes 6 s, as it always did with the default timeout. A shorter `--timeout` now gives `unknown`.

**Test.** `a_saved_input_is_not_called_missing_on_the_word_of_replicas_that_are_cut_off`.

**That test was wrong on real processes.** Its two replicas that were to stay behind had to reach control's leader, which held the input. Under load they caught up from it, and rightly saved.
Cutting that link after the input is saved would only narrow the race. So it runs in the simulator, where a cut is exact. It first demands that both replicas say `missing`, and then begins at each of the five seats, with 3 and 10 s.
It no longer goes through `store save`, whose words for these errors the three tests above cover.
