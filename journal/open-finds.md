# Finds that were open in 0.3.0

Testers, which are models, showed each on the real programs, with a control. Causes are from reading. Each gets an entry in `bugs/` with its fix. [Known issues](../docs/known-issues.md) lists the bugs that are open today.

| Tester's part | Trigger and effect | Cause | Tried |
|---|---|---|---|
| Operator | A job is deleted while its groups are founded, one machine is replaced, and it is had back. Every node stays `stale`. No data is lost. | A log that was set aside before its first sync counts as damaged. | Nothing |
| Record | Connections of a live client are reset during its uploads. Nodes with room for one circuit took up to 14, and a replica stopped in two of four runs. | The [fix for a killed client's claim](bugs/killed-clients-claim-stood.md) frees a claim with its connection. | Nothing. That fix stays, since the old bug failed the next job after any kill. |
| Connectors | A shorter rerun replaces a routed `rzz` result of 938 gates with one of 992, and keeps a copy. | `objection` in `earlier.rs` refuses a result that is both unlowered and placed. | Nothing |
| Connectors | 40 `RZZ` and one `rccx` give 84 gates under a free layout, and 48 with `ccx`. | The reading that lowers `rccx` sets no baseline. | Nothing |
| Final checks | `checks full` once said that `orphan-moved` had lost 120 diffs. Its record shows that they were added. | Late gain was carried on between two final views of `Group.settle`. The check is wrong. | Nothing |

## Leads

These have not been repeated with a sound control.

- Spares may take the memory of new circuits.
- One carried, cut circuit stayed stale after a partition had healed.
- A backup from 0.2.0 that lacks `inputs` may leave no doubt on a job that was deleted since.
- `verify` refused one result of `a729cc34`, a syndrome circuit on a one-way map, for a gate against a pair.
- The limit on a proof's work leaves out lemmas' steps, the last sum of phases, and rewrites that a key holder saves to a replica.
- A batch of 20 circuits behind an uplink of 150 kB/s gains almost nothing.
- At load averages of up to 500 on 32 cores, 22 of 112 jobs overran `--time`, and 77 of 2,685 saves were `unknown` with three sound replicas.
- One of 20 routed batches left a core busy.
- `--from` carries nothing from a routed `rzz` result. On a one-way map, a rerun calls its earlier result worse than its input.
- A pytket circuit on nodes with gaps can stay off the map, since pairs mean positions.
- PennyLane refuses `U` in the result of a file that defines gates from it. With `--rules rz-sx-x-ecr` and no include, Braket, PyZX or PennyLane refuse some results.

Two leads did not repeat: a dropped tombstone, in 103 deletions, and `status --wait` passing after `undelete` of a job that `a729cc34` had deleted.

The [checks of 0.3.0](checks-of-0.3.0.md) left three more leads. A node twice logged that the catalogue had lost entries, though no loss showed. One recovery after damage and a blackout took 42 s.
By reading, `store best` of a region records no cost.

## On the union

Each find and lead above was held against the code of 0.4.0. Verdicts that name no test or run are from reading.

### Fixed

| Find or lead | Evidence |
|---|---|
| A pytket circuit on nodes with gaps stays off the map | It still did, in silence, [under a free layout](bugs/nodes-with-gaps-stayed-off-the-map.md). `test_a_free_layout_brings_nodes_with_gaps_onto_the_map`. With a kept layout it was not refused: `test_a_kept_layout_refuses_nodes_with_gaps_that_are_off_the_map` |
| A backup from 0.2.0 that lacks `inputs` leaves no doubt | The import doubts any disk that lacks the log of a deleted job, with or without that file. `a_deleted_job_that_three_disks_lack_comes_back_stale_without_their_marks`. Three disks with an older log of it were not tried. |
| `store best` of a region records no cost | It was [fresh after its disks had gone back](bugs/a-region-that-went-back-was-fresh.md). `a_region_that_goes_back_to_before_a_fresh_read_of_its_own_id_is_stale` |
| A shorter rerun replaces a routed `rzz` result | `test_a_rerun_keeps_a_cheaper_route_of_rzz` |
| `--from` carries nothing from a routed `rzz` result, and a rerun on a one-way map calls that worse than its input | On a line of 12 qubits, one-way and two-way, a rerun kept its 392 gates with no warning, and so did `--from` with new angles. After an edit it is placed anew, as the manual says: 521 gates in 20 tries. |

### Gone with the old design

| Find or lead | Why |
|---|---|
| A reset connection frees a live client's claim | Room is a record in control, and belongs to no connection. `a_circuit_that_waits_for_claimed_memory_until_its_deadline_has_a_fault` |
| A job that is deleted while its groups are founded leaves every node `stale` | A deletion hides a job and moves no log. Six jobs were deleted 0 to 0.5 s after they were listed, one disk was wiped, and each was had back. `status --wait` passed every time. |
| Spares take the memory of new circuits | No spare is made any more. Those of earlier releases are imported with their jobs. |
| The catalogue has lost entries, by a node's log; a dropped tombstone; a recovery of 42 s | There is no catalogue but in the import. The recovery only took time. |

### No loss and no wrong answer

| Find or lead | Why |
|---|---|
| `verify` refused a result of `a729cc34` on a one-way map | That file is not at hand. 48 syndrome circuits ran under three sets of options, and their directions were judged from the text. `verify` refused 12 of the 144 results of `a729cc34`, all with a free layout, and each did go against a pair. It refused none of 0.4.0's. Those go against a pair only where the input does and the layout is kept. |
| A carried, cut circuit stayed stale after a partition | `stale` claims nothing false. Three such jobs ended final, with their carried gain, after three replicas of a group had been paused for 5, 15 and 35 s of their 30. Paused nodes are no true partition, and that was not tried. |
| `rccx` beside `RZZ` doubles the gates | The result is right, but dear. `test_known_issue_rzz_beside_a_lowered_rccx_are_doubled` |
| `orphan-moved` once claimed a loss | The check was wrong, and not the product. |
| The limit on a proof's work has gaps | They cost time. Those of `verify` [are closed](bugs/lemmas-and-phases-were-free.md). |
| Little gain behind a slow uplink; overruns and `unknown` saves under load; a busy core | They cost time or gain. `unknown` confirms nothing. None was tried again. |
| Other tools refuse some results | They refuse aloud. Those of PennyLane and PyZX that were shown have tests among the known issues. |
