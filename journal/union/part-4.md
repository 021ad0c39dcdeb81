# Uniting layouts, baselines, reports and the last check

## What was ported

| Of the release | Where it is now |
|---|---|
| `layout`: grids, live qubits, renaming, endings, routes in own gates, bounds on gates | As it was, with the fleet line's expansion of `rzz` and its third rival. A job's circuits share the last eight grids, since a manifest may give each another map. |
| `client/src/placing.rs` | `owner/src/placing/`. `search` looks for a layout, `room` bounds its memory, and `unplaced` makes the placed circuit from a block, with no search. |
| `check_device` | `owner/src/device.rs`, generic over `Gates`, with the bound on depth |
| Counts for `unchanged`, kept calls and layouts | `owner/src/reporting.rs`. Owners, pieces and the client all call it. |
| `baseline/routed.rs`, `in_its_own_gates` | `owner/src/baseline/placed.rs` |
| The warning on dropped directions, and those of placing | A node puts them into the circuit's report, and the client prints them. |
| Time kept back for an input in its own gates | `pace::Spelling`, so nodes keep it too |

## Decisions

**One last check.** Whole results, baselines, copies and pieces call `check_device` on the file as it reads. Stand-ins, imported circuits and `store export` stage by the same code.
The client calls it again on what a cluster made. The fleet line had two paths there, and the one for `unchanged` dropped the map. Now there is one: verify, the last check, held gates, and then either no worse than the baseline or that itself.
It no longer borrows the verdict on an earlier pair, which answers another question: whether to keep a file that would be replaced.

**An owner, its successor and a client must make the same placed circuit.** The release decided three things while it searched, and stored them in its frame. Each is now a function of the block alone:

| Decision | Rule |
|---|---|
| Held gates are released, as in teleportation | The input is off the map and no code, and the block has a step or a swap, or loses a held gate |
| The file's own gates are the baseline | The block only renames qubits |
| Kept calls are lowered | The block does not apply to the first reading |

A route in own gates is a second layout, and a proof shows only one. So the owner saves both, for its successor and beside its result. They are checked again by whoever reads them.
I weighed placing the client's input by the proof's block instead. That block counts declared gates, so it does not apply under a library whose search has others.

**Depth of such a route.** It is refused if its depth, in its own gates, is over the bound. Raising the bound for it would have made the owner's bound differ from the client's.

**An earlier result in another layout** is not held to the default bound. That bound is of this run's first route, so a rerun with another seed set a cheaper result aside as too deep.

**Memory.** A route may take half of what its node has left, in one core's part or else alone. One that outgrows that on a crowded node moves to another. The release also took a batch's share before it built the circuit. That is dropped: the bound on gates already covers it.

## Dropped

`Baseline::encoded` and `Placement::encoded`, since new jobs store their text. `may_be_written_dearer_than` and `CheckedCircuit::offer`, since an owner reports only appraised costs, and turns back to the cheapest.

## Tests of the fleet line whose inputs changed

The release moves a routed circuit only for a gain. Two tests expected a layout for a circuit that lay on its line and gained nothing by moving. Their assertions are the same.

| Test | Change |
|---|---|
| `each_circuit_keeps_its_own_terms_through_regions_a_fetch_and_the_next_job` | Its line is numbered in another order. |
| `a_free_layout_is_carried_with_all_its_gain_to_new_angles_and_renumbered_qubits` | Its circuit ends in swaps, and it now asserts that there is a layout. |

`a_false_result_is_not_written` has a forgery that is off its pairs and is said to be unchanged. It is now refused for its pairs, which the client did not look at. The same forgery on all pairs keeps the old assertion.

## What was checked

The lines that the release added and the union lacks were read. All are moved, reworded or listed above.
Reading the fleet line beside them found that its warning on lost syndrome extraction looked at the placed circuit, and that a circuit in pieces ignored a map's directions under `--layout free`. Both are mended.

Two batches of 160 random circuits had random gates, fences, maps, libraries and bounds. Each ran locally and on three nodes. The client refused no result, all verified, and the counts of `verify` were the reports'.

The new and changed Rust tests passed 17 runs in a row, and not 20, for lack of time. `each_circuit_keeps_its_own_terms_through_regions_a_fetch_and_the_next_job` and `a_route_that_outgrows_its_node_fails_alone_and_the_node_stays_up` had only single runs.
The three new bugs were seen by hand before their fixes. The tests of the last check were not run with that check taken out, nor the ported tests against the fleet line.

## Changelog

- A result is held to its bound on depth, as well as to its pairs, directions and live qubits, wherever it is written or fetched.
- Placing runs on the nodes, within their memory. Its warnings come with the result.
- A free layout keeps `rzz` whole under a library that has them, but for those that merge with a swap.
- `unchanged` may be `too_deep`. An unchanged result's `two_qubit_depth` is counted in its own gates.
- A large input that gains nothing no longer overruns `--time`.

## Upgrade steps

- By default, a result that removes T gates but no two-qubit gate is not written if it is deeper in two-qubit gates. Give `--max-depth none` to get it as before, or `--max-depth 1` for the T gains that fit.
- An unchanged input of over 50,000 lowered gates is copied, unless it has many gates such as `iswap`. If your reader needs a definition that the input lacks, add it to the input.
- For a new job, `fetch --inputs` refuses a file with other declarations or kept statements than the job's. `fetch --coupling` takes any map on which the results run.

## Open

| Issue | Test |
|---|---|
| Placing thousands of files on a large map overruns a time that is too short to route each once. | `test_known_issue_placing_many_circuits_overruns_the_time` |
| Gates such as `iswap` are lowered if they need a swap and a qubit is measured early, or beside a lowered `rccx`. | `test_known_issue_rzz_beside_a_swap_and_an_early_measurement_are_doubled`, `test_known_issue_rzz_beside_a_lowered_rccx_are_doubled` |
| No test gives an imported circuit a library with `rzz` or a manifest's map, since no release had those. It is staged by the same code as any other. | None |
| A million `rzz` and `rx` in their own library took 18.9, 20.1 and 18.6 s for `--time 20s` on a loaded machine. They were not timed on a quiet one. | None |
| An unchanged input of over 4 million gates has the depths of its lowered form in the report. | None |
| A layout that only renames qubits is not carried by `--from`. It is found anew. | None |
