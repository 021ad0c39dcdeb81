# Making the promise check strict again

**The problem.** `checks full` passed on 06930d9e, in which model testers then showed lost data and results that went back. It lacked their sequences of faults, and some of its limits had been loosened after failing runs.

## New scenarios

Each is a tester's script, written again for the recorder. Each ran once on each program, on three cores of a busy machine.

| Scenario | On 06930d9e | With the fixes |
|---|---|---|
| `members-lost` | No save for 60 s, and every replica "is catching up" | Held |
| `folders-removed-in-turn` | Five waits passed, and both final results were gone | Held |
| `partitions-in-turn` | The count went from 1,068 back to 1,839, for good | Held |
| `majority-cut-off` | Final with 40 gates, where the saved diffs leave 20 | Held |
| `fetches-in-a-takeover` | Three fetches gave 140,855 with exit code 0, after 95,788 | Held |
| `owner-lost-as-the-search-ends` | The job had not ended 60 s later | Held |

Two of them needed a new rule. No rule compared a stale `fetch` with what had been shown, and none knew what a job's saved diffs leave.

## Limits that went back

- A stale read of a job's last 3 s could beat its final result after a fault. Now no read may.
- A job could be 30 s late after a fault, with nothing to show. Its finality still may, but a `fetch` at the deadline must give checked results within 5 s.
- A job that is held up had 15 s to be postponed, and `wait` had 25 s. An early postponement passed. Now they have 11 s and 13 s, and an early one fails.

**Two wrong guesses.** I first gave the postponement the manual's 10 s exactly. It came after 10.2 s, since control logs its clock once a second, so the limit has that second. I then gave `wait` the same 11 s. It took 11.2 s, since it reads the reports before it exits. The manual gives that no time, and the judge gives it 2 s.

## Its own turn in CI

The check ran beside a simulation on every core. There `crashes` failed on a tree that had passed before: a result "did not arrive in time". It now runs alone.

I took that for starvation, which was only half of it. It failed so again on a busy machine, and both records show the same. The scenario's faults follow each other as fast as the cluster recovers, but its job ends after a fixed 20 s. On a slow machine the last blackout slid up to that end: all seven nodes were dead until 0.6 and 0.8 s before it. The client exited with 1 and named the `fetch` to run, as the manual says, and that `fetch` was final.

So the judge was wrong, since it knew no cause of a fault but a lasting loss. It now accepts that one message if the circuit was out of reach in the client's last 2 s. The scenario's timing and workload are as they were, and the later `fetch` must still be final and no worse.
