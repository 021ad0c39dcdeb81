# Each test has its own share of the processor

**Problem.** About half of the latest runs of CI failed, most on one timed test. `threads-required` counts slots and reserves no core. Nodes search at niceness 15, so any neighbour starves them.
A design review gave three nodes `--time 8s` on one core. They searched for 4.9 s alone, for 0.17 s beside one busy loop, and for 2.0 s when each was in a session of its own.

| Option | |
|---|---|
| Retries, or longer deadlines | They hide bugs. Seven of eleven chance failures were bugs in the product. |
| Pinning each test to cores | It keeps no other work off them, and hides bugs that need many cores. |
| A cgroup for each test | It needs root, and differs between versions 1 and 2. |
| `setsid` as Cargo's target runner | `cargo run` would use it too, and lose its terminal. |
| **`setsid` in a wrapper script of nextest** | Taken: `.config/own-share`. Each worker of pytest does the same. |

nextest makes each test the leader of a process group, which cannot start a session. So the wrapper forks, and passes signals on.
Bash starts a background command with SIGINT ignored, which every test of Ctrl-C would inherit, so the wrapper resets it.
Where `kernel.sched_autogroup_enabled` is 0, or the run is in a cgroup that limits the processor, a session changes nothing, and tests share as before.

## The other changes

- CI syncs the disk after the builds. Their output was otherwise written back during the tests. That this stalled a test is suspected, and not shown.
- Tests of the local program that have no fault keep their files on tmpfs. All others stay on the disk.
- Four set-ups in `local/results.rs` made their first result with `--time 0s`. They now use `--tries 0`, and assert that the result can be bettered.
  Runs under test keep their `--time`, since `--tries` takes another driver. That includes the bad nights of `folder/uncarried.rs`, which `--tries` would carry.
- The Python tests run in parallel. The promise check runs beside the simulation and the examples in comments, in its own session.

No assertion, limit, workload or seed has changed, no test has left CI, and nothing is retried.

Load is now applied on purpose, outside CI: `.ci/starve` runs the timed tests on four cores beside eight busy loops.

## What starved runs have found

| Run | Runs | Failed |
|---|--:|--:|
| `.ci/starve -j 12`, on the 58 tests that name a short time and take under 16 s in CI | 58 | 0 |
| 411 of the 428 cluster tests, mostly once each, up to about ten at a time on four busy cores | 988 | 2 |
| The 19 Python tests with a time or a cluster, on those cores | 95 | 0 |

- `nothing_better_is_saved_after_a_fresh_result_of_a_huge_batch` failed in its one run. It sends 700 circuits to five nodes with `--time=15s`, and shared four cores with six other tests, where CI gives it eight.
  The client found no leader of control within reach, wrote 11 circuits as they came, and exited with 1 after 29 s. The known issue of hundreds of circuits on a few busy cores has just these signs. It is not fixed.
- The other failure was a first version of a [new set-up](set-ups-without-clocks.md).
- `.ci/starve` itself had a bug. nextest joins filters with *or*, so a further `-E` did not narrow the run. The timed tests are now the default filter of a profile.

`.ci/starve` has not been run on all its tests. They take two hours in turn on idle cores.

**Not shown:** how often CI now fails by chance. One in 30 would take 90 clean runs to show.
