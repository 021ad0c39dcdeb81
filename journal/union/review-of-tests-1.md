# A second reading of CI's change and of the union's tests, part 1

The reader wrote none of what is judged, bar the four edits under "Made stricter", which nobody else has read. The verdicts are model-labelled, and come from reading unless a run is named.
*The release* is `bfebd4b7`, and *the fleet line* is `296f3b10`. The union was read at `e1c13911`, and a row's number is its line there.

## CI, `182a6c74`

| Claim | Verdict |
|---|---|
| No assertion, limit or seed changed | Confirmed. Four tests gained an assertion. |
| No workload changed | Confirmed for the runs under test. Four set-ups went from `--time 0s` to `--tries 0`, as its journal entry says. The local tests with no fault moved to tmpfs. |
| No test left CI | Confirmed. The three suites that now run side by side keep their commands and limits, and a failure of any fails CI. |
| Nothing is retried | Confirmed. |
| `own-share` cannot turn a failure into a pass | **Refuted, and since mended.** With `SHELLOPTS=monitor` exported, `setsid` forked and `own-share false` gave 0. CI does not set that. The script now has `set +m`. |

Otherwise the wrapper passed on each exit code that was tried, a crash, a missing program and five signals.

## The rows

| File | Rows | As strict | Made stricter | Weaker | Doubtful |
|---|---|---|---|---|---|
| `tests-0.tsv` | 1 | 1 | | | |
| `tests-1.tsv` | 16 | 14 | 1 | 1 | |
| `tests-2.tsv` | 7 | 7 | | | |
| `tests-3.tsv` | 84 | 58 | | 22 | 4 |
| `tests-4.tsv` | 3 | 3 | | | |
| `tests-5.tsv` | 14 | 11 | | 3 | |
| All | 125 | 94 | 1 | 26 | 4 |

The one `-` is right: it tested a parser in the recorder, which reads no log now.

### Weaker, and left

| File: rows | Why | Does the row say so? |
|---|---|---|
| 1: 1 | PennyLane read the fleet line's result of a `cx` that is defined from `U`. It refuses the union's, as it does the release's. | Yes |
| 3: 18, 22, 23 | A diff that is confirmed during a cut, or returns after its round, misses the next round. | Yes |
| 3: 28, 29 | With a round's roots lost, the release gave exactly the best of the round before, also to a reader and after a second restart. The successor takes any gain at all. `after <= best(&first)` would do most of it. | No |
| 3: 30, 31, 32, 34 | The release lost only a pick or a parent, fell back to the best that was left, and `status` agreed. One successor loses the whole first round and expects the input. The other checks only the mark of staleness. | No |
| 3: 33 | A successor that finds its way lost does not search on. | Yes |
| 3: 41 to 46 | The release lost five replicas at once, among 8 to 18 machines. In the successors, which are simulated on 16, two go 12 s earlier so that control survives, and the owner goes only once its files are repaired. The one on real nodes waits for repair after three deaths. | No |
| 3: 52, 53 | A result that lacked a saved diff or its review was stale. It is now final without that gain. | In part. It is in the changelog. |
| 3: 58 | No test has an imported job whose lowering is dearer than its input. | Yes |
| 3: 70, 71 | 13 machines for 8, where control would wait for a recovery. | Yes |
| 3: 81 | No successor fetches over a link of 550 ms. | No |
| 5: 3, 4 | A short job may lose the gain of its last review. | Yes |
| 5: 13 | The fleet line wrote a report after any kill, and the union only after one for memory, as the release does. Nothing shows that a kill for memory with no input finished leaves the earlier report. | The first part |

### Doubtful

| File: rows | Why |
|---|---|
| 3: 11, 19 | No successor has room for only some of a round's regions. So none shows that an owner that lives gives those back (`Unlisted::drop`). |
| 3: 36 | No successor reads a torn frame. |
| 3: 84 | The known issue was that a fetch fails at first. The successor tries until one succeeds, so it does not show that this is fixed. |

The findings on `tests-3.tsv` went to its author, who was still at work. No answer had come when this was written.

## Tests that kept their names

A script compared each test with both parents, without white space and comments. It left out `crates/regraft/tests/cluster`, `node`, `store`, `worker`, `control*`, `consensus`, `import` and `cluster-sim`.
It does not see examples in comments, data files, or a helper that changed and also moved.

58 tests equal neither parent. 57 are as strict, and the other is row 13 of `tests-1.tsv`. Five more tests lack a change of one parent, and 32 helpers and constants differ. Of those, three scenarios were weaker, as below.
These were accepted with a remark:

- Nine tests in `sim`'s `shown.rs` no longer ask whether a read is final, which only control now says. Each runs with a halt as well.
- `each_attempt_that_times_out_doubles_the_patience_of_the_next` tests the type alone. `slow_links.rs` has it on real nodes.
- `a_late_advance_or_the_turn_of_a_large_circuit_is_no_standstill` has lost its 500 other inputs, which its function no longer takes.
- `workers_that_are_all_cut_off_are_a_fault_and_a_dead_minority_is_none` has lost the case of the catalogue, since workers go on without control.
- `a_free_layout_is_carried_with_all_its_gain_to_new_angles_and_renumbered_qubits` has eleven swaps more in its input, and asserts that it is placed.
- `test_a_target_that_lacks_rzz_on_a_pair_gets_only_cz` lets the input's unbound `rzz` stay on the pair that has it. No other caller of its helper has an unbound angle.

## The promise check and Slurm

Every scenario of both parents is there. Two rules of the release have the fleet line's successors, `a_circuit_has_one_result` and `no_best_is_fresh_without_control`. No scenario was run for this review.

| Change | Verdict |
|---|---|
| `control-lost`, `pieces-ended` and `kept-for-a-time` wait until a job is hidden | Right for the seven days, and stricter about the bytes. But they alone showed that the folders of a cut job or of pieces go. Made stricter in Rust. No test sees folders go after `--keep` or a real seven days. |
| `regions-gone-back` rolls back only `groups` | The same demands. The fault is narrower, since a node's other files stay, but control's log must survive, as the catalogue did. Accepted. |
| Slurm's second start | Stricter in counting the starts. But it ended on one machine, and the release's on three. Made stricter. |

## Made stricter

| Test | What was added | Passed |
|---|---|---|
| `the_slurm_script_goes_on_without_a_machine_that_dies_in_its_second_start` | Eight machines, of which three are left | 4 of 4 |
| `a_purged_job_leaves_no_folder_of_its_pieces_or_regions_whenever_it_was_deleted` | New: deleted at once, while it gains, and after its end | 21 of 21 |
| `nothing_is_written_after_any_other_kill` | An earlier report stays, as on the fleet line | 20 of 20 |
| `test_the_passes_keep_rzz_that_need_no_swap` | The release's angles with `rzz`. They keep seven `rzz`, and folding adds 12 one-qubit gates in Qiskit, which an upgrade step covers. | 21 of 21 |

None was run against a broken product.
