# A trial of spot machines and programs, where they meet

The tester was a model that wrote none of this code. It used the program as a user would, on four cores of a machine with a load of 50 to 145, so no time here is a benchmark.

## What was promised

| | Promise | Verdict |
|---|---|---|
| 1 | A result equals its input on every state with the declared zeros, with bodies, a free layout, a library, regions or pieces | Held in these runs, which missed find 4 |
| 2 | `--from` and a rerun keep no gain whose assumption was withdrawn | Held |
| 3 | A body keeps its pairs. With a kept layout no count rises. | Held |
| 4 | `verify` accepts no changed circuit, proof or list of zeros that makes a result wrong | Held |
| 5 | Syndrome extraction keeps its gates in loops and subroutines, even with `all,resets` | Held, on one code |
| 6 | The passes and `regraft.cirq` keep the operation and its phase. A bloq's ancillas end in 0. | Held |
| 7 | Every tool that reads an input reads its result | **Broke**: find 3, since fixed |
| 8 | Bad lists, maps and gains get a clear error | Held |
| 9 | The estimated chance of success is true, and not below that of Qiskit's level 3 | Nearly: see below |
| 10 | Under any signal the best never rises, a final result is no dearer than any before it, and never changes | Held |
| 11 | Every job is final by its deadline | **Late** by 2 to 5 s if an owner is lost in a short job's last 3 s. The guarantees admit that. |
| 12 | On `SIGTERM` a worker exits with 0 within 18 s. One that has gone is forgotten. | Held: within 3.8 s, and after 5 to 6 s |
| 13 | Any voter relays. Control bears a lost zone and a restart. Repair goes by bytes. | Held |
| 14 | `--min-gain`, the probes, `regraft_wanted_cores`, the event log and `compare --tolerance` do as the manual says | Held |
| 15 | What an earlier build stored opens whole | **Broke**: finds 1 and 2, since fixed |

## What was run

The judge of circuits was an interpreter of OpenQASM, written for this trial, with Qiskit's matrices. It runs an input on a random state that has the declared zeros, forces the same outcomes of measurements on the result,
and compares states, probabilities and bits. The build was one with bodies, from about `772746db` to `4587c3ae`. Rows marked * used `3cb31a11`, which has none.

| Trial | Size | Outcome |
|---|---|---|
| Seeded programs on 7 qubits under a manifest: loops, conditions, switches, boxes, subroutines, resets; 8 lists of zeros, maps with errors, free layouts, 4 libraries, one of them Quartz's; regions, pieces, `--min-gain`. Each ran cold, then `--from` that and into its folder, with other zeros and errors. | 956 programs, 2,802 results | None wrong. 522 had both zeros and bodies, and 349 both zeros and a layout. |
| Traps written for names, scopes, aliases, jumps, conditioned resets, and a qubit that is passed twice | 52 programs, 3 ways | None wrong |
| Inputs that Qiskit loads, and their results | 100 loaded; 69 also sampled by Aer | All agree. Aer gave no counts for the rest. |
| Changed inputs, results, proofs and lists | 460 | 324 refused, among them all 53 proofs. The other 136 were still equal. |
| Cirq; Qiskit with control flow, targets and zeros; pytket; Qualtran's bloqs in superposition | 550; 128; 40; 12 | None wrong |
| The transpiler's plugin, on circuits with a condition and a loop | 4 | None wrong, and 28 to 41% fewer gates than plain Qiskit |
| Jobs of such programs on six storing nodes and three workers. Leaders, owners and workers were killed, paused or ended. All answers were recorded, each job was fetched midway, at its end and after all nodes were killed. | 9 jobs, 35 signals, 340 looks, 136 results | None wrong, lost or changed. Four jobs were 2.7 to 4.6 s late, each after its owner was paused or killed in the last 3 s. |
| `checks`: `crashes`, `failover`, `control-lost`, `client-leaves`* | | Held |
| The stress test's scripts: a hidden leader, a lost zone and a restart, dead members, the rate of repair* | | Held. 1,472 replicas were repaired in 16 s. |
| 20,000 workers that come and go* | Stopped after 6,000, for time | The storing nodes stayed at 68 to 81 MiB. |
| An upgrade with a kept and a running job, from `bfebd4b7` and from `fa0eace7` | | Finds 1 and 2 |

## What broke

| | Find |
|---|---|
| 1 | After an upgrade from `fa0eace7`, the final result of any file with a body could not be fetched: "the cluster's result is of another input". A running job of such a file ended stale. |
| 2 | After an upgrade from `bfebd4b7`, a routed file with a subroutine could not be fetched if its result was its input. The subroutine's wires were held to the old pairs. |
| 3 | In `for int x in [0:1] { cz q[0],q[1]; y q[0]; … }` the optimised body calls the gate `x`, which the loop's variable hides. `verify` accepts that, and Qiskit loads the input but not the result. So it goes with `h`, and a subroutine's parameter is treated alike. |
| 4 | With `def z(qubit a) { … }` and `if (c[0]) z q[0];`, a known 0 outlasted the call, and a `cx` was wrongly removed. Its developer found this. The trial had redefined `z` only as a gate, and then reproduced it. Seven similar files held. |

Smaller things:

- With `target=`, `estimated_success` was 0.4 to 2% under the manual's formula. The tester blamed the last move to better qubits, wrongly: it also counts one-qubit gates, and with those it is exact. The manual now says so.
- On one circuit of ten, with 3 s, the pass reached a chance of 0.7643 where level 3 had 0.7665, without one-qubit gates. A second run reached 0.89.
- A random circuit of 12 `cx` and as many `rx` was taken for syndrome extraction, and so refused a free layout. `bfebd4b7` does the same.
- `/readyz` stays at 200 on a node whose peers are all dead. The manual promises no more.

## After the fixes

These ran on developers' builds from just before their commits, each with one part of the work. **The merged code was not tried,** nor the fix of find 4.

| Build | Trial | Outcome |
|---|---|---|
| Fixes of finds 1 to 3 | Their scripts, both upgrades, and the traps | Held. From `fa0eace7` a final result has the same bytes, and a running job goes on to a final one. |
| | 100 programs with `--keep-gates`; whole, joined, cut and misnamed compressed files | 300 results, none wrong. Bad files fail alone, with their cause. |
| Owners by progress | Five more jobs under signals, 98 results | All right and on time, but no owner was hit in the last 3 s |
| | An owner is paused, or killed, 2.5 s before the deadline of a 20 s job | Final 3.0 s, and 1.8 s, late |
| | The stress test's stalled disk, vanished workers and slow links | Held. At 100 ms a job of 10 s removes 28 to 32%, against 54% with no delay. |
| | Its owner that is cut from its replicas, and its reclaimed owners | **Not tested.** Both need an owner that does not store, and got none: owners now prefer storing nodes. |
| The kernel for QAOA; the lean lap | 12 circuits each, on 10 qubits: QAOA, routed and mixed, with loops, zeros and layouts | None wrong |

## Existing tests that changed

This covers `fa0eace7` to `22bacb2d`.

One change is weaker, the first below. No other fault test was removed, and none has a looser limit or fewer seeds.

| Test | Change | As strict? |
|---|---|---|
| `known_issue_five_of_eight_machines…` | Replaced by a simulated test in which the owner and the input survive | **No.** The new one shows its fix, but destroys no voter. The loss that remains is a known issue with no test. |
| Consensus's `storm.rs` | Two more faults, drawn from 34 in place of 32 | In what it asserts, yes, and it must still catch each planted bug. But each old fault is 6% rarer and each seed takes another path, so a pass does not show that the old storms pass. The tester did not run those. |
| Consensus's `tcp.rs`, `program.rs` | A call fails after 1.5 s of silence, and the callee sends signs of life | Yes: the transport's contract has changed, and narrow links are off unless asked for. But the limit on a call is now the test's own code, so these tests no longer cover the real one. |
| The simulation's `Scenario::of`, `run.rs`, `faults.rs` | A quarter of the seeds rent workers | Yes. The draw comes last, so other seeds keep their scenarios. That quarter has three more kinds of fault, and so fewer of each old one. |
| Its `faults.rs`, `user.rs` | Half of the stalled disks are only slow, and some pauses let a node run now and then. A postponed job is waited for again. | Yes: each job must still end. Full stalls are half as frequent, and a needless postponement is only counted. |
| Its `shared.rs` | A worker that has gone must be no member | Stricter. A live worker need only be a member, which is the same as being up, since one that is down is forgotten. |
| Its `losses.rs` | A zone may go after a worker has | Stricter |
| Its planted bugs | No rented workers | The same as before |
| `scripted/owners.rs`, `pairs.rs` | They count the nodes | Yes. Without the count, the first would pass with a forgotten worker. |
| `local/verify.rs`, `qasm/tests/damage.rs`, the recipe's test | One more field or sample | Stricter |
| The report's, the controller's and the provers' tests, the fuzzer of proofs | New arguments and names | The same |
| The tests of routing's schedule | They pin the lean lap's plan | They replace those of the opening laps, which are gone, and are as exact. |
| `routes.rs`, the scout's sweeps | New calls | The same |
| `test_zeros.py` | Regions end by `--min-gain`, and not after 1 s | The same assertions, though perhaps on less search |
| `regraft/tests/cluster/main.rs` | A new module took the `cfg` of `carrying` | A slip, since mended |
| Two `known_issue` tests, of a slow export and of nodes that fall silent | Now plain tests | Stricter |
| The planner's tests | Moved, and three became a table | Yes. Two bounds are scaled from 1,200 s to 1,000 s, and lower bounds are added. |
| `qasm/tests/bodies.rs` | A loop's variable `x` is now `y` | Yes. That case had find 3, and `x` has a new one. |
| `no_rule_adds_a_pair…`, of the rules for zeros | Compares longest paths, and no longer asks for a subsequence | It accepts more, but is exact: depth rises in no context just if no path between two wires grows. |
| `an_opaque_gate_with_the_name…` | Removed by the fix of find 4 | `optimize` refuses that file, since its result needs the name. |

## Not tried

Circuits that are too wide to simulate, beyond what `verify` says of them; real machines; a spot night of `benchmarks.spot`.
