# The store, nodes, workers and the simulators

The base is the fleet line. [tests-6.tsv](tests-6.tsv) names the successor of each test that went.

## Ported

| From the release | How |
|---|---|
| The scrub reads the device; overwritten logs; flipped bits in large frames and after a gap; a damaged last entry; salvage without memory; damaged logs beside an unreadable one | As they were. The last rule now stands beside the one for moved seats. Groups of files have the same log, so they have all of it. |
| The scrub of the catalogue | [Built anew for control's log](../bugs/controls-log-had-no-scrub.md) |
| The scrub's rest | As it was. The first reading of resting logs had the same mistake, and its rest is now bounded. |
| `missing` needs a majority's word | As it was, in the loop that follows moved seats |
| Callers with no key; pongs for a slow chunk; a shutdown that waits | As they were |
| `Adopt` | `Call::is_for_clients` refuses it from a client's key. Former holders need it. |
| Machines in `cluster init` | As it was, and [in control for nodes that join](../bugs/joined-node-was-another-machine.md) |
| Bounds on memory: caches, heaps, stacks, `spare::follow`, a worker's rest, the wait for a refused block | As they were |
| The reserve; shared extra workers | As they were. An urgent job's extra worker is not shared, since it has a right to that core. |
| All searchers are the last wardens | Control names only nodes that are up, which also ends the known issue on first turns. A node that hears of a region takes the last rank, in case the wardens die while control is away. |
| The simulation's wait for open files | The release's. The fleet line's runs held a file for each folder, and five of eight seeds failed under the release's limit of 250. A folder is now known by its inode and its time of birth, and is not held open. |

Beyond the port, [finished results can be fetched from full disks](../bugs/full-disks-hid-results.md).

## Dropped

| Part | Replaced by |
|---|---|
| `vetting`, `following`, `relisting`, `Message::fetcher`, `unsaved_notes`, `check_deletion`, `Diffs` in a census, `Replica::doubt_disk` | Control's log and its gate. The import has the rule on tombstones. |
| Claims, `claimant`, `ClaimOwed` | Control's ledger of memory |
| Spares: `replicas.rs`, `replica/copying.rs`, their part of the service | Seats that move, and successors |
| Setting aside in `data.rs`, `libraries.rs` and `full.rs` | Hidden jobs |
| The simulation's `receipts.rs` and `Image::file` | `copies.rs`, which looks for every confirmed record on the synced disks, and again after each move |
| Ceilings | Control's first `Finish`. The scenarios that were about shown bests run with a halt and with a stored closure, in `shown.rs`. |

## The missing lines

They are the parts above, tests with successors, and lines that differ only in names. One line was a real loss: the test of rot also spoilt the catalogue's log, and control's had no scrub.

## Faults that the ported tests found

- A client's key could not propose `Undelete` or `SetAside`, and the command waited as if control had no leader.
- `status --wait` passed with one voter of five, if four had joined after it asked control. It now wants an overview that has every node that has joined.
- The first reader for stopped replicas used the node's start ID, and panicked on a log that the node had founded. Seed 11 of the simulation showed it.
- A cluster of one that had grown could be founded again, or go on from its first node's old disk. Both were mended with the founding token and control's confirmations.

## Runs

Seeds 100 to 199 of `simulate_cluster` pass under a limit of 4,096 open files. The tests of damage, strangers, machines in `cluster init` and results on full disks fail with the fleet line's program.
No other test was run without its fix.

Of the new and changed tests, 47 passed 13 times in a row on four cores, short of 20. These ran only once: `shown.rs`, the two new tests of control's state, the two that renew every node,
`seeds_pass_under_a_low_limit_on_open_files` and `known_issue_rounds_wait_after_a_restart_that_one_of_five_nodes_misses`.

## Changelog

- Finished results can be fetched from nodes whose disks are full.
- Nodes that join on one host count as one machine, even if only one is given `--machine`.
- A batch's first turns no longer count on dead nodes.
- The protocol is `regraft/11`.

## Upgrade steps

- Stop all nodes and clients, and start this release everywhere. It does not talk to an earlier one.
- After a blackout, a cluster of three to five machines needs all of them, or `cluster recover`, before a job can begin. Six need five.
- If every copy of control goes back to before a job, that job is no longer listed again by itself. `status` names it. Fetch it, and delete it.

## Open

| Issue | Test |
|---|---|
| A dense crowd redoes gain. | `known_issue_workers_with_under_1000_gates_each_redo_gain` |
| A fifth new job waits while all extra workers of a node that is short of memory are in first passes. | `known_issue_a_fifth_new_job_waits_for_first_passes_on_a_node_short_of_memory` |
| Four of five machines do not go on after a blackout. They [now do](../intact-disks.md) after a restart of their processes. | `known_issue_rounds_wait_after_a_blackout_that_one_of_five_nodes_misses` |
| Any three deaths at once stop control on six machines. The release's catalogue bore half of those. | `known_issue_three_deaths_stop_control_on_six_machines` |
| No test shows the fault of a circuit whose memory comes free only during its job. | None |
| On full disks the `store` commands, and results of earlier releases, wait for room. | None |
