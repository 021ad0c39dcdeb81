# Tests that failed now and then, or were changed

The design review named fifteen tests as likely to fail by chance. Four of them had [refused a landing](work-towards-0.3.0.md#why-it-was-refused). These are the other eleven.

| Test | Wrong | Cause and fix |
|---|---|---|
| `a_client_moves_all_lost_regions...`, `a_node_moves_all_lost_regions...` | The test | A client passes over a node that is late, so under load too few regions lay on the doomed nodes. `placed_apart` in the harness now builds that placement, and the nodes die together. |
| `a_cut_circuit_that_moves_gets_a_spare...` | Both | With another placement nothing moved, and [only a move made a spare](bugs/only-a-move-saved-spares.md). |
| `nodes_that_die_before_any_search_are_named` | The test | It killed five nodes in turn, and waited for each, so under load some still ran at the client's survey. They now die together. The job still has only 8 s. |
| `a_batch_that_full_disks_keep_out...` | The test | Three nodes shared one disk, and two that gave up their reserves made room for the third. Each now has its own. |
| `a_time_that_loading_has_used_up...` | The product | See the table below. |
| `rounds_go_on_without_the_client...`, `a_job_and_its_fetch_prove_the_same_layout`, `a_timed_job_goes_on_from_its_own_folder...`, `a_stalled_disk_does_not_keep_a_circuit...` | CI | Each needs a gain within seconds, which no program has without a core. They are unchanged, and [count for eight cores](arranging-ci.md). |
| `a_short_job_ends_fresh_though_its_client_is_far_away` | CI, and a limit of the product | The time for closing is an estimate, and a starved client misses it. It then says `stale`, which is true. It counts for eight cores too. |

The review also named two weaknesses that have made no test fail. Three tests in `client/src/simulation/coordinating.rs` asserted that nothing had happened after a wait. Two now wait until the coordinator has logged its second refusal, and the third until [it cuts](bugs/halted-region-lost-its-room.md).
`Host::shut_down` [did not wait](bugs/shutdown-did-not-wait.md) for its threads.

## Earlier changes to tests

They were judged by a model that had not written them.

| Change | Verdict |
|---|---|
| `a_time_that_loading_has_used_up...` got an unprepared library (`5676234d`) | It no longer covered a built-in one. A new test of that failed 3 of 7 runs: with `--time 25ms` the client blamed a sound cluster. So the change had hidden a bug. |
| Three restore tests in `client/src/simulation/spares.rs` came to demand `stale` (`bfc5d034`) | Right. A round that the catalogue has lost may have had a better result, so no later one may be called fresh. |
| Four set-ups changed after failures (`a729cc34`, `b45c411a`, `33e02829`, `5676234d`) | As strict. Each builds a premise that it had assumed. |
| The test of a beaten final result came to accept `stale`, and three of earlier releases' results came to demand a refusal (`d793ace0`) | Looser. The entries of those bugs name the strict tests. |

## Changes that came with the fixes

A model that had written none of them read all up to `902cbf79`. It found them as strict or stricter, but for these.

| Change | Outcome |
|---|---|
| The test of a silent earlier group's spare waits for the `fetch`, which it had demanded at once | The spare comes 20 s later, so that part is a known issue with its own test. |
| The test of a proof that outgrows the memory has `--tries` for `--time` | A timed batch now has its own test. |
| Six tests count for eight cores, so they meet less load | Kept. Their assertions are the same. |
| `placed_apart` no longer meets the placement that had shown a bug by chance | Kept. That bug has a test that builds its placement. |

These came later. Another model, which had written none of them, judged them.

| Change | Verdict |
|---|---|
| `test_a_new_layout_follows_the_transpilers` got another seed at level 3, since keeping the layout is now cheaper for the old one | The premise was right, but nothing checked the old circuit any more. It is back, and must keep its layout, stay on the grid and equal its input. |
| Three tests of a lost catalogue run on nodes that keep no copies of its entries | As strict. Their assertions are the same, and three new tests put the same faults to ordinary nodes and demand the whole result. |
| `dialects.rs` sets an angle of zero in place of reading `cp(0)`, which is now kept as written | The writer's case is covered as before, but the file was no longer read. It is back, and must come out unchanged. |
| `names.rs` adds a clash to `qubit h; U(1,2,3) h;`, which is now accepted | The refusal is covered as before, but the accepted file was in no test. It must now read back. |
| `circuit/tests/inputs.rs` adds `sdg` to the circuit whose spellings must read alike, and defines `p` by `u1` | Only the variant with no include needed `sdg`. All others have the old circuit again, and that one has both. `u1` is stricter, since `rz` had another phase. |

Two tests had been loosened after they failed: that of a slow replica after a blackout, and that of a short job on full disks. Each failure was a bug in the product. Both have their first workload and demand again,
though the second now also takes the fault [from a failure's error](bugs/failure-hid-its-fault.md).

These were judged by a model that had not written them, too.

| Change | Verdict |
|---|---|
| The test of rot beneath the page cache pins its pages, and no longer restarts the node | Stricter. It builds its premise, and its assertions are the same. |
| The test of a node that has hung through a restore demands `unknown` while its peers are down, and then never `deleted` until `saved` | Stricter. The node must now heal. |
| Two tests of `undelete` wait until the job is set aside, and for the first answer | As strict. |
| `with_starved_node` made the cluster file say that its node searches | It hid [a bug in the client](bugs/slow-node-had-no-search-thread.md), which is fixed. The first set-up is back. |
| `Job::interrupt` accepts exit 0 if the result verifies, is `exhausted` and has no gate | As strict. Such a job has rightly ended by itself, and the demands on its result are the same. A run that loses that race tests no interruption. Jobs with gates left must still exit with 130. |
| `placing_many_circuits_overruns_the_time` has 1 s and one thread, not 3 s and two | No demand was lost, since both are expected to fail. But the old case is not shown to be fixed: it took 13 s of user time on an overloaded machine. No test shows the share for placing, or the time kept back for layouts, that came with this change. |
| A cat state whose data are read in the X basis has 3 held gates, not 2 | Right, and as strict. It is the case beside it, with `cz` and 3 held gates, in another basis. The GHZ state and the rotated cat state still show what is not held. |
| The short job on one full disk of three also takes its fault from a failure's error | Weaker: it passed if no result was ever written. A circuit of 90,000 gates, whose result is never given up, must again be written with that fault. |

`round-left-behind` cuts off all workers, so its job rightly has a fault, which the judge refused. It now excuses that one fault of that one job. A second reader agreed, and noted that it does not demand the fault.

A second reader found two more changes as strict: the [set-up of the test of locks](bugs/lock-test-had-a-deadline.md), and the stand-in of `test_each_thread_gets_its_own_layout`, which now passes keywords on.
