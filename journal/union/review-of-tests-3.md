# A second reading of the union's tests, part 3

It covers `c2f0f411..b4470efb`, the commits that mend known losses. The reader wrote none of them. The verdicts are model-labelled, and come from reading alone.
Row 3.41 is line 41 of `tests-3.tsv`. Each row that says "Made as strict" was compared with its parent's test, though not with every helper of that.

By a script that compares bodies, 64 tests changed, 19 were renamed or removed, and 117 are new. The first 83 were read, with their changed helpers. Most are as strict or stricter.

## Tests that demand less than before

| Test | Why |
|---|---|
| `a_purged_job_leaves_every_node_even_one_that_was_down`, `a_deletion_outlives_the_move_of_its_holders_folders`, `a_deletion_that_only_one_node_can_pass_on`, `a_node_sets_jobs_aside_if_it_has_run_on_another_folder_and_not_if_it_was_only_down` | Each now purges a second time. That follows from [a decision](../adoption.md#a-purge-that-a-node-has-not-seen-coming), and the manual says it. Rows 8.30 and 8.31 name the first. |
| `all_regions_that_three_deaths_have_struck_go_on_though_their_survivors_restart` | It has 8 machines for 13, which is harder. But it runs `cluster recover` if `status` advises that, so it no longer shows that no operator is needed. |
| `deaths_in_turn_lose_no_diff_that_was_saved_before_or_between_them` | It is back on 8 machines, and needs a recovery for its deletion. Its former body stays under another name. |
| The simulated user of `optimize` | After seed 31 failed, it accepts a second message for a run that did not begin. That is right, since no job exists then. But its guard is that no running node has control's state, which may also hold in a blackout. |

## Limits, timing, workloads and seeds of fault tests

No asserted limit was raised. That of Ctrl-C fell from 9.5 to 8.6 s. These changed:

| Change | Verdict |
|---|---|
| Four simulated tests of five dead replicas had seed 3 on 16 machines. They take the first of nine seeds that places the group apart, on 12 or 18, beside another job. | Accepted. All five now go at once, and a seed is passed over only for its placement, before the fault. |
| Two tests of lost rounds, and that of a killed `store create`, went from real processes to the simulator. | The assertions are stricter. No test has real nodes lose a whole later round. |
| The late diff of a paused worker, on eight seeds, is now made by the test, on four. | Accepted. It is always late, where that depended on the seed. |
| `a_diff_whose_holders_are_back_only_after_later_rounds_is_carried_on` failed in its set-up, and now sends its save to one holder. | Accepted. It still asserts that the diff is late, and that it counts. |
| Sleeps of 2 to 12 s became waits for a state, and jobs of 3 to 15 s are stopped once they are searched. | Accepted. Three sleeps of 4 s also bounded the time for news to reach control or a replica, which now has a minute. |
| Blackouts in several tests and three scenarios also remove the marks in `/dev/shm`. | Right: it keeps the fault as it was. A test that only kills all nodes now takes the easier way through the start-up check. |
| The fuzz target of control's state wanted an assignment for every node. It now wants an error for just the removed ones. | Accepted |

## Rows that say "Made as strict"

Of 39, 26 are. These are not, and the weaker ones now say so:

| Rows | Verdict |
|---|---|
| 3.41, 3.42, 3.43 | Weaker. The successor arranges that a holder of the input is left, which rows 3.44 and 3.45 call less strict. The parent of 3.42 killed its client as soon as the move was saved, before any gain. |
| 3.52, 3.53 | Weaker. On the release a later `fetch` had the unweighed gain. Now the result is final without it, and says `incomplete`. |
| 3.70, 3.71 | Weaker. The parents had no operator, and the successors may recover control. |
| 5.13 | Weaker. The fleet line wrote a report after any kill. The half about the earlier report is mended. |
| 6.31 | Weaker, as 6.44. The parent's other nodes ran on. |
| 6.32 | Weaker. It needs `cluster recover`. |
| 8.16, 8.23 | Weaker. The mend that they rested on was [taken out](../adoption.md#a-whole-restore-that-misses-a-voter). Besides, the parent of 8.16 had the hung node save again by itself. The successor may restore that node too. |
| 3.34 | Doubtful. The parent was about `status`, and the successor asks what `jobs` asks. So do 3.28 to 3.31, where the rows say "Status". |

## What is left of parts 1 and 2

| | Weaker then | Now | Which | Doubtful then | Now |
|---|--:|--:|---|--:|--:|
| `tests-1.tsv` | 1 | 0 | | | |
| `tests-3.tsv` | 22 | 12 | 22, 41 to 46, 52, 53, 70, 71, 81 | 4 | 1 |
| `tests-5.tsv` | 3 | 3 | 3, 4, 13 | | |
| `tests-6.tsv` | 11 | 4 | 5, 31, 32, 44 | 5 | 0 |
| `tests-7.tsv` | 5 | 3 | 6, 8, 12 | | |
| `tests-8.tsv` | 10 | 10 | 5 to 8, 11 to 13, 16, 22, 23 | | |
| Kept their names | 9 | 3 | Those of deaths in turn, three damaged logs, and another coupling | 3 | 1 |
| All | 61 | 35 | | 12 | 2 |

The doubtful ones are 3.34, which was weaker, and the stale mark of `rivals` in the upgrade tests. Rows 8.30 and 8.31 are newly weaker, and are not in these counts.
So are the new rows 6.70 and 6.71: their groups no longer begin asleep, as the rows say.

Four tests of the parents had been renamed with no row, and `missing.py tests` listed them. They now have rows in `tests-0.tsv`.
