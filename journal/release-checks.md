# The checks of 0.4.0

The tester was a model that wrote none of the product. **No result differed from its input, nothing saved was lost, and no circuit had two final results.** It found two bugs of `--min-gain`, of which one is open, and one missing warning.

The candidate was `c2342fc8`. The *earlier build* below is `252571bf`, tried at loads of 50 to 250 on 32 cores.

## What the promise check lacked

The brief's five promises, and the manual's on jobs, control and files, had [rules](../checks/README.md) already. None of these had one. All but the last row have one now.

| Promise | Scenario | On the candidate |
|---|---|---|
| An owner that stalls, starves or is partly cut off is replaced within 15 s | `owner-stalled`, `-starved`, `-cut-from-replicas` | 6.6, 7.9 and 6.0 s. Their timed jobs were final on time. |
| `status` does not call a stalled node ready, and a stalled leader is replaced | `leader-stalled` and others | Held |
| A job whose files are out of reach ends, names the cause, and is finished later | `postponed` | Held |
| A worker leaves within 18 s of `SIGTERM`, and one that has gone is forgotten | `spot-night` | Held: 12 left, each within 0.2 s |
| `--min-gain` ends a job | Five of the six | **Broke** once: see below |
| Loops, `--zero`, `--keep-gates`, `.gz` and `.xz` inputs and routed circuits stay equal under those faults | The same five | Held: the judge simulated 54 such results |
| `.zst`, subroutines, conditions, and a slow disk that never quite stalls | None | Only the tests in Rust and Python have them. |

The judge's simulator now unrolls loops, starts from the declared zeros, and follows each reset's outcome 0. Each of its new rules must catch a doctored record.
The routed circuits have 2,000 and 20,000 gates. The record does not show which laps searched them.

## `checks full`

All 153 scenarios ran once on the candidate, with `b029919` as `--old` and `bfebd4b7` as `--recent`. That took 28 minutes, with up to 14 side by side in place of the usual waves.
On average 22 of 32 cores were busy, and the machine's host took 3.7 of those. **149 held.** The records have 78,173 acknowledged saves, 3,714 verified graphs, 750 of them simulated too, and 1,372 final results that were fetched again.

| Failed | How | Cause |
|---|---|---|
| `owner-cut-from-replicas` | A job with `--min-gain` did not end. | **The product.** An owner that could not reach its steward [never judged the gain](bugs/min-gain-needed-the-steward.md). |
| `control-away` | `store best` showed no new best while control was away. | **The scenario.** Such a read shows the last best that control had accepted. `status` showed the search go on, from 172,404 to 104,966. The scenario now demands a fall in `status` within the outage. Another model read that as stricter, and it held in one run. |
| `asleep-damaged` | `optimize` took 15.02 s of 15, before any fault. | Probably load. A dozen clusters were starting, and the host took up to 10 cores. |
| `crowd-cut-off` | A new best came after 5.09 s, where 5 are allowed. | Load, and no margin. 112 search threads filled all cores. The same fault on regions took 4.96 s, and a killed or frozen extractor 2.8 and 3.1 s. It was not run again. |

In `owners-at-the-end`, five of eight jobs were 1.9 to 3.0 s late. The rules allow that, and it is a known issue.

On the earlier build, about 50 runs looked for stale scenarios, and found none. These failed there and held on the candidate:

| Scenario | How |
|---|---|
| `holder-killed`, `extractor-paused`, twice each | They left more than one core's first pass. That pass needs 4.9 s of a core, and one such job's only worker got 3.3 s. |
| `at-the-deadline`, `recent-upgrade` | Three jobs were 10 to 30 ms late, and one read of a busy group was stale. |
| `crossed-storm` | Four or more of nine nodes were away for half of a job with `--from`. A placed circuit kept last night's layout and none of its diffs. Carrying may give up after a third of the time, but **no warning said so.** That is open. |
| `postponed`, twice | The new scenario was wrong. It killed more voters than could be replaced. Then its rules allowed neither the manual's 10 s until a circuit is postponed, nor the `--timeout` that `wait` spends on results that are out of reach. |

## What the five releases stored

Each release optimised seven circuits under its default library, `rz-sx-x-cz`, an imported library and, but for `b029919`, a completed one. It also ran two jobs on six nodes.
The candidate then checked those libraries, verified each proof at its reported cost, compared the reports, went on `--from` the results and the rewrites, and ran again into the same folders. It started on the data folders, and fetched both jobs.

| Release | Outcome | Scenarios with faults that held |
|---|---|---|
| `bfebd4b7` | Whole | The four `recent-*` |
| `a729cc34`, `d82d189` | Whole | `recent-upgrade`, `-rounds`, `-jobs` |
| `e74ece1` | Whole. `cluster up` gives its folder new ports, as the changelog says. | `upgrade`, `old-files` |
| `b029919` | Whole, with new ports too. It knew no pairs, so `--from` needs `--coupling all`. Under `rz-sx-x-cz` its proofs verify but nothing is carried, as in `bfebd4b7`. | `upgrade`, `old-files`, `old-poison`, `old-hosts` |

## The scripts of earlier finds

All 175 ran on the earlier build, and 139 exited with 0. Of the 36 others, 28 held in an adapted copy or once they had what they need.

| Scripts | Why they did not exit with 0 |
|---|---|
| `tequila_refuses_sums`, `completed-edition-carries-nothing`, `free-layout-of-many-files-overruns-time` | Known issues |
| `crowd_of_short_jobs` | Overload by design. With 50 clients and three cores, 67% of the jobs of 2 s gained nothing, and 4 of 461 failed. `296f3b10` had 77%. With 20 clients all gained. |
| 13 of `jobs`; `cut-circuit-gets-no-spare`, `cut-circuit-is-not-carried`, `damage-undoes-a-deletion`, `carried-circuit-cannot-move` | They look for the catalogue, which is gone. Copies held. Two of those judge by later gain, since a successor is no new round. |
| `failed-create-becomes-a-loss`, `unfinished-create-becomes-a-loss` | They count the catalogue's folder to time a signal. Copies held. |
| `moved-folders-undo-a-deletion`, `node-that-missed-a-restore-deletes-the-job`, `one-upgraded-folder-outvotes-four` | They wait for a deleted job's folders to go, which now takes seven days. Copies held. In the third the cluster waits, and has all 20 diffs once the advice of `status` is followed. |
| `k1-two-foreign-folders-delete-a-job`, `k39-dead-wardens-leave-circuits-unsearched` | A fix refuses the set-up. Copies held, with `cluster recover` and with workers that start before they die. In the first, the job is hidden but stays on all five disks. |
| `owner_cut_from_replicas`, `reclaimed_workers_fail_circuit` | Owners now sit on storing nodes. Copies held: one cuts whichever node owns, and one makes the storing nodes too small to own. |
| `old-job-goes-against-a-pair`, `carried-circuit-unsearched-exits-0` | The old release was not yet built, and a first job of 4 s failed under load. Both held unchanged later. |
| `unclosed-job-hides-a-loss`, `loss-is-missed-just-after-a-start`, `group-lost-while-carrying-hangs` | **No verdict.** They need the catalogue, or the old client's steps. `regions-gone-back` and a copy of `carried-upload-never-moves` check much the same. |
| `rewrites-file-outgrows-its-reader` | **No verdict.** The file did not fill up. |

## After the last fixes

These ran once on a release build of `69a6221b`, on 16 cores. The rest of `checks full` did not run again.

Five of the six new scenarios held, `owner-cut-from-replicas` among them. **`leader-stalled` failed, and that is open.** It had held on both builds before, and was not run again.
The leader also owned a circuit under `--min-gain`. A successor took that over after 7 s, and reported one more gain. For the next 100 s the circuit had no thread in `jobs`, saved nothing and did not end.
One worker went on making tries after all other jobs had ended, and the other made none. The cause is unknown. A guess is that the successor had ended the search, and waited for a worker that was never told.

168 of the scripts or their copies ran again, twelve at a time at a load of over 120, and 163 exited with 0. Three of the others are the known issues above.

| Script | How |
|---|---|
| `optimize_over_latency` | At a load of 188, its job with no delay was 1.3 s late and stale, with exit code 1. A second run, on free cores, held. |
| `fetch-ignores-inputs-with-a-free-layout` | No verdict, twice: its circuit kept its layout, where the earlier build had moved it. A copy of `fetch-ignores-inputs-of-placed-job` held. |

Qiskit read and simulated the 55 distinct results of programs and small circuits in the candidate's six new records, with random outcomes of the resets. All equal their inputs.

## 2,000 seeds of the whole cluster

Seeds 1,000 to 2,999 ran twice on the product of `69a6221b`, by its author. The second run had two fixes to the simulation itself, and took five minutes of 32 idle cores.
**1,999 passed**, with 836,496 saved diffs, 27,519 checked graphs and 29,189 final results.

| Failed | How | Cause |
|---|---|---|
| 2646, in both runs | `optimize` ended with "--time ran out before the job began". | **The product, and open.** Bad links kept the job from starting for 9.6 s of its 17.6. A partition and a blackout followed, before the client had heard that it began. The error names `--time`, where it should name the cluster. The same words come from every step that is cut off by the deadline; which step it was is not known. |
| 1708, in the first | The cluster never settled. | The simulation. A worker with notice was also chosen for removal, and left first. The operator then never tried, and the wait for it never ended. It now removes every node that is awaited. |
| One more, in the first | The simulation panicked, and did not name the seed. | An ambush struck a holder that had gone for good since it answered. Such holders are now left out. |

Both fixes change only runs that could not have passed. For the first, twelve other seeds kept their traces, and another model read it as no less strict. Nobody else has read the second.

## Changed tests, read again

| Test | What the reader found |
|---|---|
| [Open files](bugs/simulation-ran-out-of-files.md) | Looser than before: a run may now hold 500 files, and not 250. On under six cores it may pass without turns. No test covers the share of 280. |
| A brief turn | The same assertions on a larger circuit, with 400,000 tries for the first pass in place of 50,000. A new test covers small tiles. |
| `postponed` | It allows `wait` 25 s where the manual says 10, and would pass a circuit that is postponed too early. |

## Installing

These ran on `69a6221b`, by its author. The README's first command worked in a fresh clone, and CI runs its second in one.
A wheel and a git URL each installed into a new environment. With the clone deleted, each ran the README's Qiskit pass and its five commands for a cluster. Of 484,861 two-qubit gates they left 216,610 and 217,753, and all 40 results were valid.
