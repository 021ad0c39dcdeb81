# A client that holds no batch

**Problem.** The client of 0.2.0 held every circuit from its reading to its writing, 5.7 GiB for a night. Under a limit of 2 GiB, 291 of 300
circuits failed. Owners on the nodes now do that work. But `optimize` must still end by `--time` with checked files, and the old client
checked as the job ran, while this one can begin only when a result is final. `verify` takes 286 core-seconds for a night's results.

All figures are from a machine whose load was 120 to 400 on 32 cores. The client had two of them and `prlimit --data` of 2 GiB, and all nodes shared two others.

## When results are due

| Option | |
|---|---|
| Trust the owners, and only download | Refused: a client checks what it writes. |
| End the whole job early by the time that checking takes | Not built. On two cores the cluster would idle for 150 to 250 s of a night. |
| Check each proof in parts as it grows | Not built. It needs each circuit's graph in memory again. |
| **Finish circuits one after another, by gain for each second of checking** | Workers move to the circuits that are left. The order is Smith's rule, run backwards. |

The size of a circuit does not predict its check: a few thousand gates can have millions of steps. So owners report their steps with each best, and the plan counts
8 ms for a result, 1.2 µs for a gate and 0.6 µs for a step. For 31 circuits with 4.8 million gates and 9.3 million steps that gives 11.5 s, and `fetch` took 10.7 core-seconds
(`verify` alone 8.8). What results really take then scales the plan.

Deadlines only come forward. So those that are given keep their order: were they ranked anew at each tick, every swap would move one earlier and none later.

That batch, with one circuit of 2 million gates, had `--time 150s`. It ended at 145 s, all final, in **416 MiB** and 12 core-seconds. A second `fetch` into the same folder took 1.3 s for 7.9.
**A whole night was not run,** since its replicas do not fit beside other work, and what the early ends cost in count was not measured: the load changed a run's processor time by far more than 0.5%.
A night is only modelled, in the tests of `schedule.rs`.

### Who pays for an unmeasured pace

At first every circuit did: the plan kept back 1.5 times a pace that it feared to be 1.5 times as slow. [On 400 machines](control-on-machines.md) a third of the circuits
so had their deadlines, 70 s early, before one check had been measured. Now the fear fades with the work that comes earlier, since that will have measured the pace.
The sum of many checks gets a fifth more, and a deadline is given at most about 10 s ahead. In the model of a night, at most five circuits end sooner than 1.5 times the time that all checks take,
and a client of half the speed is still on time.

## Short jobs

I expected the upload and the second check to cost short jobs their gain. They start sooner instead, at 0.1 to 0.3 s for 0.4 to 1.0. The builds differ in their search and in loading libraries too, so this shows only that nothing was lost.
Two-qubit gates left on five nodes, in four alternating runs:

| | `d82d189` | Now |
|---|---|---|
| One circuit of 2,664, 1 s | 1,924; 2,664; 2,252; 2,284 | 2,215; 1,949; 1,759; 1,758 |
| The same, 2 s | 1,335; 1,458; 1,373; 1,321 | 1,388; 1,478; 1,304; 1,278 |
| Six of 29,111, 2 s | 23,800; 19,208; 24,082; 23,900 | 19,803; 16,339; 19,784; 20,542 |
| The same, 5 s | 14,812; 14,049; 15,108; 13,919 | 14,389; 14,328; 14,300; 13,752 |

## Submitting

`submit` lowers nothing. It guesses an owner's memory from the first word of each statement, which follows definitions and broadcasts as a file's size cannot.

| A night of 477 MiB, two runs each | Time | Processor | Peak | First search |
|---|--:|--:|--:|--:|
| Largest first | 9.7; 10.2 s | 5.0 s | 159 MiB | 7.8; 8.1 s |
| **A quarter of the bytes from the small end** | 11.3; 12.2 s | 4.1 to 4.7 s | 316 MiB | **1.4; 1.1 s** |

The peak rose because each small file in flight had a thread. Only 16 are now read at once, which took it to 138 MiB under a limit of 512 (one run, of a debug build, in 14.4 s).

## When no result comes

At first the client wrote the bare input then. That lost what 0.2.0 promised with most replicas dead: the best that the rest hold. So the client stands in for
the owner, and follows the groups itself. Two more guesses were wrong, and the promise check found both.

- Standing in only at the deadline ended 0.6 to 1.75 s late, once with the bare inputs. A probe of each circuit's owner and files 6 s ahead [missed later faults](bugs/late-fault-made-optimize-late.md).
- An owner that answers pings got 100 s to save its best. One that is cut off from its peers answers pings for ever. It now gets `--timeout`.
