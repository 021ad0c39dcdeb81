# Union: local runs, output folders and `--from`

## Ported

| What | How |
|---|---|
| `files`, `whole`, `compare`, `generate`, `store save` | The release's changes, as they were |
| The watcher | The release's, also for a cluster's client |
| Rewrites | The release's limit and lazy decoding. `encoded` sends the undecoded parts too. A cluster's client checks only the part of its usual library, since owners check what they use. |
| Stalled and very large files | The release's `intake`, for local runs. An upload streams each file, so a stalled one holds no memory. |
| The rule for replacing | The release's `destination/replacing.rs`, with the bound on depth, huge circuits and subfolders. Local runs, `optimize --cluster` and `fetch` share it. |
| The choice among earlier proofs | The release's, in `owner/earlier.rs`, for local runs, owners and stand-ins alike |
| `uncarried` and the marks | Inputs go by their paths. [Owners send their claims](../replacing-results.md#when-nodes-do-the-carrying). A stand-in carries by itself. |
| Refused carried diffs | A cold start, in which the owner keeps what it has checked. Owners leave out a proof that their node has no memory for. |
| Carried gain in the report | Taken off the saved gain once. The release's `account.rs` takes it off twice, by reading, which can only hide redone gain. |

The release's vouchers have one number fewer. They still give a result's cost, and the pair is verified again.

## Dropped

| What | Why |
|---|---|
| `timed/recording.rs`, `Task::Record` | `Finish` and the stored result are the record. |
| `submit/carried.rs`, `start.rs` | An owner saves the opening and checks its own copy. |
| The cluster's part of `timetable`, `standing` and `timed` | Owners' schedules and verdicts have taken its place. |
| An era in `arguments::lower` | Only `verify` reads in eras. |

## The missing lines

Reading them found one thing that had not been ported: the watcher for a cluster's client. The release's test found another: a result whose input was never sent was not stale.
The other lines are of the dropped code, have moved to `owner` with the lowering, or differ in types and in how inputs are named.

## What was run

Every script for these fixes that holds on the release holds. One of them counts moves by `rounds`, and so exits with 1, though the search goes on.

No new test was run 20 times; each has passed one to three times. `a_circuit_that_no_group_can_hold_whole_is_fetched_with_its_carried_gain` failed once, since it fetched before an owner had begun. It now waits for that, and has passed three times.
`a_fetch_keeps_the_gain_that_its_result_lacks_until_one_has_it` failed once, since `--time=0s` ended its job before the upload. It now stops a long job, and asserts the same.
The scripts for manifests and floats were seen to fail on the fleet line. The other new tests were not run without their fixes.

## Changelog

- `--from` carries a free layout to new angles and renumbered qubits, and takes a job's ID or `latest`.
- A job whose nodes refuse the carried diffs has that gain in every fetch.
- A rerun with `--layout free` keeps a cheaper result that has `rzz` and swaps.
- With a free layout and a map, a pytket circuit on nodes with gaps ends on the map's nodes.
- A coupling map may have whole numbers that are written as floats.

## Upgrade steps

- `--from` carries nothing from 0.3.0 to a circuit with `rzz` or `rxx`, which now gets another library. Give the earlier `--rules` to keep its gain.
- The first run into a folder of 0.3.0 verifies each pair again.
- `--from DIR` also reads subfolders of `DIR`, but for those that hold a job's reports.

## Open

| Issue | Test |
|---|---|
| A pipe of over 72 MiB cannot be sent again after a failed attempt. | None |
| An earlier result in other gates cannot be judged against a pipe, as in 0.3.0. If it is cheaper, it stays and the input fails. | None |
| `--from latest` after a bad job has only that job's gain. | None |
| A stand-in does not carry a free layout. The earlier pair is kept as a copy. | None |
| A circuit that no group can hold whole is searched cold, so its nights do not add up. | None for the search; `a_circuit_that_no_group_can_hold_whole_is_fetched_with_its_carried_gain` |
| A cluster's client that replaces over 4 MiB of another input's pair with no `--from` of that folder may leave a needless `.uncarried` copy. | None |
| An edition that lowers its input otherwise carries nothing. | `known_issue_an_edition_that_lowers_its_input_otherwise_carries_nothing` |
| Gain of `periods` was once lost, from an [unknown cause](../bugs/periods-stopped-at-a-loss.md). It was only read, not run. | None |
