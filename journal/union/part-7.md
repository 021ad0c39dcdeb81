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
- With 31 MiB left, the client lost 84 of 100 results in 1 of 10 runs. It had 64 downloads under way, and lacked the release's bound on threads. It now has one for each 8 MiB that are spare, which was [not enough](../bugs/the-thin-client-filled-its-margin.md).

## The missing lines

Those of `reported.rs`, `berth.rs`, `claims.rs`, `claimant.rs`, `client/notes.rs` and the spares in `status` are of the old design. `fetch.rs` has its fixes in the owner, the check of a stored result and the import.
One was missed at first, and its Python test found that: a turn in memory must count fences.
Of `faults.rs`, the catalogue's part is gone.

A second reading covered the lines of the files below.

| The release's file | What its lines did | In the union |
|---|---|---|
| `source.rs` | Claims, the half of the gain that makes a start, the end of the time for carrying, and memory for each proof | All are in `source.rs` and the owner's `carrying.rs`. |
| `start.rs` | Checks what is carried beside its saving, and starts cold if the store refuses that | `save_carried` and `begin` in the owner |
| `start.rs` | Checks no further diff once the results would not fit | **Forgotten** where the client follows by itself: in a stand-in, in what that carries, and for an imported circuit. Ported, with no test of its own. |
| `submit.rs` | Tries a second group for the carried diffs, and then starts cold | Each failed attempt takes a new group. If the regions are refused after the opening, the search goes on in that. |
| `submit.rs` | Holds no turn at uploading while it waits for room | The turn is for one attempt. |
| `berth.rs` | Counts a long angle as several gates | The owner asks for `replica_bytes` of each root. |
| `berth.rs`, `claims.rs` | Room that is owed to a halted region, and doubted nodes | Gone. No region is halted before the next round has its room, and control chooses the nodes. |
| `claimant.rs` | A killed client's claim ends | **Forgotten** for `store create`. [Mended](../bugs/a-killed-create-kept-its-room.md), with a minute in place of the connection's end. |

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

- `submit --id` does not compare `--from`. No test.
- A `store best` without control shows no selection for a circuit in pieces, or for a running one whose owner is away. No test.
- Only `optimize` names a standstill after a first gain. No test.
- On full disks a running job's best [waits for room](../bugs/fetch-blamed-the-owner-for-full-disks.md).
