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

**Not shown:** how often CI now fails by chance. One in 30 would take 90 clean runs to show.
