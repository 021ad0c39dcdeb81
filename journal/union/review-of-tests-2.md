# A second reading of the union's tests, part 2

It covers `tests-6.tsv`, `tests-7.tsv` and `tests-8.tsv`, and the tests of the cluster's crates that kept their names and changed.
The reader wrote none of them. The verdicts are model-labelled, and come from reading unless they say *run*.
*The release* is `bfebd4b7`. The union was read and run at `e1c13911`, and rows 6.67 to 6.69 at `912a19eb`. Row 6.30 is line 30 of `tests-6.tsv`.
Mends were read, and not run unless that is said. Those of rows 8.x are in `bd55c7ff`. The release's side of each verdict is its test, which was not run again.

| What | Read | As strict | Mended | Weaker | Doubtful |
|---|---|---|---|---|---|
| `tests-6.tsv` | 69 | 52 | 1 | 11 | 5 |
| `tests-7.tsv` | 33 | 27 | 1 | 5 | |
| `tests-8.tsv` | 32 | 22 | | 10 | |
| Tests that kept their names | 68 | 55 | 1 | 9 | 3 |

Both rows with `-` are right: there are no ceilings (6.54) and no berths (7.4). The 52 changed helpers were read too, and count with the tests that use them.

All of `fd004a41` is in the union, as `38e1fc51`. Four of its five files are the same at `e1c13911`, and the fifth has only moved a body into a helper and gained a test.

## Regressions

Each held on the release.

| Row | What a user sees | Test of the known issue |
|---|---|---|
| 6.30 | **A wrong answer, since mended** (*run*). A cluster grew from one to five, and the first node started alone on its old disk and file. `store best` of a live job said `deleted`, in 20 of 20 runs. The release refused reads, and the successor had dropped that assertion. `818a9df8` mends it, and the test now demands `unknown` (*run* once). | None needed |
| 8.16, 8.23 | After a whole restore with one hung node, the restored job stays hidden on five and six nodes (*run*). `status` had no advice, so it would have been purged unseen. The successor hid this, since it undeleted in any case. A mend has `status` name the job, and demands that. | `a_whole_restore_of_five_nodes_that_misses_one_keeps_its_deletions`, in that mend |
| 6.49 | Four of five machines do not go on after a blackout. | `rounds_wait_after_a_restart_that_one_of_five_nodes_misses` |
| 7.8 | A killed `store create` keeps its room. The other successor did not show that anything was sent, which is mended. | `a_create_that_never_ends_keeps_its_room` |
| `replicas_that_can_never_catch_up_still_hand_on_what_they_hold` | It had 8 machines, and needs 13. No test has 8. | `three_deaths_and_two_restarts_among_seven_voters_leave_a_group_unread` |
| 6.5, 6.6 | Any three deaths stop control on six machines. The release's expected failure for five and six is gone, though it holds. No successor has seven. | None |

## Other weaker rows

| Row | Why | What was done |
|---|---|---|
| 6.20, 6.21, 6.31, 6.32, 6.45 | A job that control has lost is named and can be fetched, but is neither listed again nor repaired. 6.45 no longer checks that the other deleted job stays away. | It has an upgrade step. |
| 6.44 | The release had nodes that run on. Now all stop, and each one's `control` and `member` go back. | Left |
| 6.63 | Nothing asserts that a steward that searches is the first warden. The code has it. | Since made as strict |
| 6.67 | The memory is never freed during the job. Deleting the job `rest` would do that. | Left. The row says so. |
| 7.6 | A circuit that waits keeps room for 3 to 24 s, where it kept none. | The row says so. |
| 7.11 | The small circuit is never refused first. | The row says so. |
| 7.12 | A late selection is `saved`, where it was `ended`, and the answer went unchecked. | A mend asserts it, and corrects the manual. |
| 7.26 | No circuit of 50M gates is tried, and a small one may take 9.5 s where it had 8.6 s. | The row says so. |
| 7.28 | It had stopped measuring the client's growth. | Mended, with the release's bound |
| 8.5, 8.6, 8.8, 8.11, 8.12, 8.13 | The release went on by itself beside folders of another history. They are now refused, by design, and with most of them control stops. The tests ended by putting back current folders, which a user may not have. 8.12 has six nodes for five. | A mend adds the user's way: empty them, and recover. |
| 8.7 | *Run:* with two of five folders moved back, control has no leader. With two of three, it is the good node that is refused. The test undeleted in any case, and dropped the later deletion. | A mend demands that the job is listed or named. |
| 8.22 | The node wakes before the undeletion is confirmed, so it misses nothing. | The row says so. |

## Doubtful rows

| Row | Why |
|---|---|
| 6.13 | No successor wipes a disk and counts the groups that are awake. One does now. |
| 6.23, 6.24 | The 50 jobs never use up the voters' room, so nothing shows that a deletion still fits then. |
| 6.38, 6.42 | `expect_no_hidden_loss` checks only the stale mark. The release also demanded that `fetch` and `status --wait` fail. In a *run* of 6.42's story the gain survived, so its branch for a loss was not taken. |

## Tests that kept their names

| Test | Verdict |
|---|---|
| `a_finished_jobs_result_outlives_its_group` | It had gained `cluster remove`. Mended: it waits for the repair. |
| `replicas_that_can_never_catch_up_still_hand_on_what_they_hold` | Weaker, as above |
| `deaths_in_turn_lose_no_diff_that_was_saved_before_or_between_them` | Weaker: 10 machines for 8, and `--repair-after 2s` |
| `a_deletion_outlives_damage_to_three_logs` | Weaker: it needs `cluster recover`. |
| `a_created_group_whose_disks_go_back_to_before_it_is_named_as_lost` | Weaker: the group's folders go, where five whole disks of eight went back. |
| `a_group_that_is_lost_while_carried_diffs_are_saved_is_replaced` | Weaker: it kills once four folders exist, and nothing shows that a diff was saved by then. |
| `the_steps_after_ctrl_c_share_one_limit` | Weaker, as 7.26 |
| `a_fetch_for_another_coupling_makes_no_other_result_stale` | Weaker: no cheaper result is written for other pairs. It has an upgrade step. |
| `optimize_writes_the_reported_best_in_time_though_most_nodes_have_died` | Weaker than the fleet line's: the clock decides which exit code it demands, and from 8 to 10 s either passes. |
| `a_full_disk_of_an_earlier_release_is_upgraded` | Weaker: it starts from format 4, where the release's started from 2. |
| `a_group_that_goes_back_to_before_a_fresh_best_is_noticed` | Doubtful, as 6.42 |
| `a_wait_names_a_node_that_is_cut_off_though_the_others_can_save` | Doubtful: it made a group first. It no longer does, and a second test has the group. |
| `folders_from_another_history_delete_no_job_and_an_older_one_brings_none_back` | As strict. But its helper `check` in `upgrade.rs`, which all upgrade tests share, expects the job `rivals` to be fresh where 0.3.0 said stale, and skips its count. That counts as one doubtful test. |

Among helpers, `miss_a_whole_restore` weakens `a_node_that_has_missed_a_whole_restore_deletes_no_job_again` as it does 8.12. In `spelling.rs`, a running job's fetch must now be stale, which has an upgrade step.

## Set-ups that still have a clock

They were found by a search for sleeps and for a `--time` of 20 s or less in the call. Left out are the length of a fault, a wait in which nothing may happen, and a deadline that is itself under test. They have [since been changed](../set-ups-without-clocks.md).

| A sleep makes the premise | Seconds |
|---|---|
| `a_start_leaves_the_logs_of_a_finished_job_unread_until_they_are_asked_for` | 12 and 8, after `--time=6s` |
| `a_best_that_was_shown_is_in_the_result_though_most_replicas_then_fall_silent` | 21 |
| `expect_every_result` | 5 |
| `a_new_group_is_not_placed_on_nodes_that_answer_and_cannot_call`, `a_wait_fails_while_a_disk_is_full_though_no_replica_has_stopped` | 4 |
| `one_dead_machine_of_three_is_named` | 2, for an announcement that no longer exists |
| `a_node_that_cannot_store_a_circuit_is_given_none`, `running_nodes_count_machines_as_the_cluster_file_has_them` | `NEWS` |
| `the_first_read_of_a_group_that_began_asleep_has_its_last_diffs`, `a_read_of_the_best_gets_a_steward_for_a_group_that_began_asleep` | 1.1. Their comment speaks of 16 groups that start awake, but the release's `AWAKE_AT_START` is gone, so check that the group still begins asleep. |
| `a_fetch_that_races_a_deletion_never_spoils_a_result` | 0.3 |
| `Start::wait` in `forks.rs` | 2 or more |

| A short `--time` makes the premise | Seconds |
|---|---|
| `fetch_reports_what_was_carried` | 3, then 12, then 48, until one has carried |
| `expect_result_after` in `full.rs` | 5 |
| `a_job_and_its_fetch_have_the_carried_gain_whether_or_not_the_circuit_is_cut`, `a_fetch_keeps_the_gain_that_its_result_lacks_until_one_has_it` | 8 |
| The three tests of `fetch` in `layouts.rs`, `each_circuit_keeps_its_own_terms_through_regions_a_fetch_and_the_next_job` | 10 |
| `optimize_takes_a_library_rewrites_and_its_own_earlier_result_to_the_cluster` | 15 |
