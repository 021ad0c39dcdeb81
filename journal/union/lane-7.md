# The thin client, `status` and the store's reads

## What was ported

| The release's fixes | Where they are now |
|---|---|
| Faults that last, full disks, cut-off workers | `client/src/remote/optimize/inquest.rs` is the release's survey of the nodes, without the catalogue. It stays in the client, since an owner that cannot save cannot tell of it. |
| A standstill; a short `--time`; a failure that names its fault | `optimize/blame.rs` and `optimize/unfinished.rs`. The times of first turns come from the parts of the report, since control does not hear of them. |
| Carried gain is no search | The owner's `Searched::explain`, and the stand-in |
| Ctrl-C waits for a takeover | A stopped owner has up to 7 s, where it had 1.5 s. The client no longer takes an election for a dead cluster. |
| Slow uploads | `job/src/patience.rs`, for inputs, regions and results. A slow group is kept if there is no other node. |
| Bare groups that go back; unfinished creates | `Job::attested` in control, which `store create` and fresh reads set |
| `status` | It reads control before its last samples and after them. `--wait` fails for any replica that cannot save, and for too few machines. |

Notes of written results, closures, berths and claims are gone. Their promises are shown by the successors in `tests-7.tsv`.

Three bugs have entries of their own: [a repeated `submit --id`](../bugs/repeated-submit-was-refused.md), [a stale best that beat the final result](../bugs/stale-best-beat-the-final-result.md),
and [a best so far that got dearer](../bugs/best-so-far-got-dearer.md).

A fourth showed while a test was ported. A cut circuit that lacked room for some regions kept that of the others, so two could wait for each other to the end. It now gives that back after 3 to 24 s, and pauses.

## Tests that changed

`optimize_writes_the_reported_best_in_time_though_most_nodes_have_died` demanded exit 0 for a majority that is lost early, and the release demands 1. It now demands a fault and exit 1 for a loss before 40% of the time, and neither after 50%.

Tests that fetch a running job expect `stale`. `a_fetch_for_another_coupling_makes_no_other_result_stale` expects the stored result, where the release wrote a cheaper one for other pairs.
The two tests of slow links use `submit` and the owner's log, since `Site` is gone. The test of a created group that goes back removes its folders, and leaves control's logs.

With the program of `296f3b10`, 14 of the ported or new cluster tests were run, and all failed. The tests on the simulator's clock were not run without their fixes.

The new and changed tests ran 10 times on four loaded cores, and not 20. That found the two faults below, in carried gain and with 31 MiB left. Since their fixes, those two tests have run only a few times.

## What failed

- `Attest` hung as "control has no leader", since a client's key may propose only listed commands.
- A first rule for lasting faults went by control's silence. That cannot tell when a group was lost, and misses one dead node of three.
- A survey of the regions alone missed a full disk, because an input that is kept out has no region.
- A steward's quote was taken to show a worker, but carried diffs cause one too. The client's survey hid that, except in 2 of 11 loaded runs, in which the carried gain was reported after the middle.
- A final result was taken to show that its regions could save. It is stored in another group, and the scenario `three-unreachable` got exit 0 for three circuits that had saved nothing since a third of their time.
- With 31 MiB left, the client lost 84 of 100 results in 1 of 10 runs. It had 64 downloads under way, and lacked the release's bound on threads. It now has one for each 8 MiB that are spare, which is not enough: see Open.

## The missing lines

Those of `reported.rs`, `berth.rs`, `claims.rs`, `claimant.rs`, `client/notes.rs` and the spares in `status` are of the old design. `fetch.rs` has its fixes in the owner, the check of a stored result and the import.
One was missed at first, and its Python test found that: a turn in memory must count fences.
Of `faults.rs`, the catalogue's part is gone.

## Changelog

- `store best` of a job's circuit never beats its final result, even as a stale read.
- A final result is fetched and exported as fresh without a majority of control.
- `submit --id` may be repeated from any folder and after any fault. It compares inputs by their hashes.
- `status` names a group of `store create` that has gone back to before a fresh read.
- A killed client holds no memory on the nodes.

## Upgrade steps

- `fetch` and `store export` of a running job are always `stale`. Use `stop` or `wait` first if a script needs a fresh one.
- `fetch --coupling` checks a stored result against those pairs, and no longer writes another for them.
- `store save` of a selection for a job that has ended gives `saved`, where it gave `ended`. The result stays as it is.
- `status` has no `spare_of`, and its line on the catalogue is one on control.
- `fetch` repeats the `fault` of a circuit that was never searched, and then exits with 1.

## Open

- A `store create` that is killed keeps its memory on the nodes until its job is deleted. The release freed it. `known_issue_a_create_that_never_ends_keeps_its_room`.
- Only `optimize` names a fault that comes after a circuit's first gain, or a standstill. `wait` and `fetch` of a submitted job do not. `known_issue_a_submitted_job_whose_workers_die_after_its_first_gain_has_no_fault`.
- `submit --id` does not compare `--from`. No test.
- A `store best` without control shows no selection for a cut circuit, or for a running one whose owner is away. No test.
- On full disks, `fetch` of a running job writes the bare inputs after 22 s, exits with 1, and blames the owner in place of the disks. See `first-trial.md`. No test.
- After all five disks of a region go back, `store best` of that region, and not of its circuit, gives its bare root as fresh. No test.
- A client with 31 MiB left can still fill them as 100 results end at once. `a_client_with_31_mib_left_does_not_fill_them_with_threads` failed 1 of 4 runs after downloads were bounded. The release also did its last work on the threads that it had, and synced four results at once. That is not ported.
- A `fetch` that stands in for an owner can abort for lack of memory. `fetch_takes_circuits_in_turns_that_fit_and_fails_only_one_that_cannot` failed so in 1 of 5 loaded runs. By reading, the stand-in is admitted by its file's size, and not by its gates.
