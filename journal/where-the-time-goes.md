# Where the time goes

## The questions

One machine has 32 cores and one disk, and a night has 400 of each. So it leaves these open:

1. **Can nine storing machines carry a night for 391 that only search?** Owners now sit on storing nodes, beside all replicas and stewards. That load comes from the whole crowd, so only 400 machines show it.
   A calm job of two minutes asks it most sharply, since diffs come fastest at the start. Does that job leave no more than 6,628,089?
2. **Do 20 machines, storing ones included, leave no more than 6,628,089 in 20 minutes?** Twenty processes on the server share its memory and have no tunnels to pay for, so they would flatter the answer.
3. **Is every result of a night on 400 final, valid and on time, while workers come and go and storing nodes stall?** What is the count, the slowest 1% of saves, and the share of search that is lost?
4. For each of them: how far is the job from the hardware's limit, and what do the machines do meanwhile?
5. The first runs, at `d5d6f61e`, missed both counts by under 0.6%. Then the search of routed circuits and the replacing of owners changed. Does `c2342fc8` reach them?

## The method

Every job was `generate --night`, with the library imported from `nam_325_ecc.json`, on a new cluster of a release build. Each figure is from one run. The machines are virtual, with 4 GiB a core.
Their processors differ by up to a factor of two, their hosts take some of their time, and their traffic goes through tunnels on their own cores.

- **400 machines** are nine of eight cores that store, in three zones and with `search=no`, and 391 of one core that only search. That is 463 cores.
- `benchmarks/sampler.py` ran on each machine, and read the kernel's counters and each thread's processor time once a second.
- `benchmarks/timed_night.py` ran `submit`, `jobs`, `fetch` and `verify` on a client of eight cores. It sees a circuit's state up to 2 s late, or about 0.4 s near the start and the end.
- Workers logged each save. `benchmarks/time_spent.py` makes the tables from all three.

The spot night had these faults. A worker was replaced as a process, with a new name, port, folder and cache, on the same machine.

| Seconds | Fault |
|--:|---|
| 0 to 300 | A quarter of the workers arrive. |
| Throughout | A tenth are replaced each minute, after SIGTERM, SIGKILL or SIGSTOP. There were 1,406 names. |
| 210 | A storing node's disk is frozen, for good. |
| 275 | Another of its zone reaches only control's leader and the client, for good. |
| 332 | A worker's disk is held to ten operations a second. |
| 570 | All workers are killed. New ones come from 750 to 780. |
| 1,193 | That zone and a third of the workers freeze, with their sockets open. |

## The table

Both jobs are of `c2342fc8`, on 400 machines. All 300 results of each were final, on time and valid.

| | The spot night, `--time 20m` | No fault, `--time 2m` |
|---|--:|--:|
| Left, of 14,648,732 | **6,434,461** | **6,613,808** |
| All final after | 1,190 s | 117 s |
| The limit, for the work that it did | 873 s | 89 s |
| The time over that limit | 1.4 | 1.3 |
| `fetch` and `verify`; their limit | 66 s; 61 s | 48 s; 43 s |
| Saved gain that was redone or undone | 5.8% | 4.1% |
| Marked `incomplete` | 2 | 1 |
| Proofs | 1.9 GiB | 1.2 GiB |

A job uses the time that it is given, so its limit is that for the same work. It is the processor time of search, less the share of gain that was redone or undone, plus that of replicas, stewards and owners, spread over all cores.
That is 339,000 core-seconds over the 388 cores that the night had on average, and 41,100 over 463. The client's limit is its own processor time over its eight cores. Neither disks nor links come near a limit.
[A stricter limit](#what-stands-in-the-way) asks how little work could give the same count.

| Seconds from the start of `submit`: half; 90%; the last | The spot night | Two minutes |
|---|--:|--:|
| The cluster is ready, counted from the nodes' start | 4.7 | 1.8 |
| All is uploaded | 3.9 | 5.1 |
| A circuit is seen open, once the upload has ended | 4.3; 4.3; 6.7 | 5.2; 5.2; 5.9 |
| A machine searches | 3.5; 157; 301 | 3.6; 6.6; 8.6 |
| A machine's first save | 4.7; 156; 300 | 4.6; 14.6; 21.0 |
| A circuit's first checked gain | 7.0; 12.5; 34.8 | 7.1; 13.9; 41.3 |
| A machine's last save | 1,184; 1,186; 1,186 | 115.6; 115.8; 116.0 |
| A circuit is final | 1,187; 1,189; 1,190 | 115.3; 116.6; 116.6 |
| `fetch` has ended | 1,227 | 143 |
| `verify` has ended | 1,256 | 164 |

| Milliseconds: typical; the slowest 1%; the slowest | The spot night, 41,309 saves | Two minutes, 29,479 saves |
|---|--:|--:|
| A worker's save | 23; 417; 2,700 | 36; 1,400; 9,200 |
| Its wait for the steward | 3; 274; 2,500 | 5; 867; 8,800 |
| Its wait for the store | 16; 252; 2,300 | 26; 693; 3,800 |

A worker searches on while it saves. A save that its worker did not live to finish is not counted.

| Share of the cores, until 90% are final | Night: workers | Night: storing | Two minutes: workers | Two minutes: storing |
|---|--:|--:|--:|--:|
| Computing: search | 76.3% | | 88.8% | |
| Computing: replicas check and store diffs | | 2.8% | | 16.1% |
| Computing: stewards | | 2.2% | | 5.2% |
| Computing: owners, and short-lived threads | 0.1% | 0.6% | 0.2% | 3.2% |
| Sending: calls and TLS, with control and the loading of libraries | 0.8% | 2.2% | 1.4% | 5.2% |
| Sending: tunnels and kernel, with the sampler | 1.7% | 4.6% | 2.2% | 8.4% |
| Waiting for the disk | 0.0% | 0.2% | 0.0% | 0.9% |
| Waiting for the host | 1.1% | 5.2% | 1.7% | 12.5% |
| Waiting for the first tile | 0.2% | | 2.9% | |
| Waiting between tiles, or to join | 0.4% | | 2.0% | |
| Waiting for the job's end | 0.3% | | 0.7% | |
| Waiting for a call | | 82.1% | | 48.6% |
| Taken away | 19.1% | | | |

**Why the last were last.** There is no long tail: at most 1.4 s pass from 90% of the results to the last. Each node writes its circuits one after another, planned backwards from the deadline, so the last were last by plan.
The night's last machines to search had arrived late. In both jobs the last three circuits to gain were small routed ones, which show nothing until a lap ends.

**What the faults cost.** Workers searched for 94.4% of the time in which they ran. Of that search, 3.5% never reached the report, against 2.3% with no fault.
Circuits had new owners 7 s after the disk froze, 7 to 12 s after the cut, and 2 s after all workers were killed. The 270 workers that had notice left within 0.8 s. No calm night of 20 minutes was run to compare counts with.

**The last fault missed the job,** which had ended 3 s before. It only showed that `fetch` works without that zone. The next section has jobs that it did hit.

## A zone in the last seconds

The same faults in a job of four minutes, with the zone frozen 7 s before the deadline. All results were final and valid, but **both runs were late.**

| | `d5d6f61e` | `c2342fc8` |
|---|--:|--:|
| Left | 6,606,608 | 6,581,132 |
| Late | 12, by up to 10.7 s | 33, by up to 6.9 s |
| Marked `incomplete` | 99 | 38 |
| The frozen node's owners were replaced after | 5.1 s | 5.5 s |

In the first run the late circuits were the frozen node's. One had a million gates, and its successor took 12.6 s to read, check and save it. The closing of the others took up to 6 s, where 0.1 s is usual.
In the second, the frozen node's circuits were on time. All 33 were on one storing machine whose host took 50 to 85% of its cores just then. It still made progress, so it kept them. Neither cause is fixed.

Both runs had fewer workers than planned, by faults of our script. In the first, 28 of 1,402 found their metrics port taken. In the second, 165 met the previous cluster while it still ran, and were then rightly refused until they were replaced.

## Can nine machines store for 391?

Yes, with eight cores each. Together they used 47 cores in the worst ten seconds, near the start, and about ten later in a night. One had up to 12 GiB of memory and 6.2 GiB of replicas, and sent 35 MB a second on average in the short job.
So allow **one storing core for eight workers, and 16 GiB for each of nine machines.** Four cores each were not tried.

With two cores each the cluster thrashes. Both columns are `--time 2m` at `d5d6f61e`. The nodes were pinned, so their tunnels still had other cores.

| Cores of a storing node | 8 | 2 |
|---|--:|--:|
| Left | 6,630,074 | 8,786,974 |
| Late | None | 158, by up to 12 s |
| Marked `incomplete` | None | 211 |
| A save: typical; the slowest 1% | 28 ms; 1.0 s | 1.0 s; 31 s |
| Takeovers of stewards | 34 | 1,227 |
| Saved gain that was redone or undone | 5.4% | 23.6% |

Every result was still final and valid. The takeovers suggest the cause: a steward that is only short of processor time is taken for a failed one, and its successor is as short of it. That is not fixed.

We had expected all owners on the storing nodes. But a node with `search=no` counts as one core for owners, whatever it has, so about half began on workers. They moved to the storing nodes when all workers went.

## Twenty machines

Twenty machines of one core stored and searched, with `--time 20m` and no fault. All 300 results of both runs were final, on time and valid.
**The later build reaches 6,628,089 by 154 gates, which is a tie.** That is 0.002%, in one run. It also had other machines than the first, so not all of the change is the build's.

| | `d5d6f61e` | `c2342fc8` |
|---|--:|--:|
| Left | 6,662,989 | 6,627,935 |
| A circuit's first checked gain: half; 90%; the last | 156; 185; 248 s | 81; 112; 205 s |
| A circuit is final, likewise | 1,191; 1,196; 1,199 s | 1,190; 1,191; 1,192 s |
| A save: typical; the slowest 1% | 26; 973 ms | 27; 528 ms |
| Search | 67.5% | 69.7% |
| Replicas, stewards and owners | 12.1% | 10.8% |
| Calls, tunnels and kernel | 13.9% | 13.9% |
| Waiting for the host | 5.1% | 4.6% |
| Saved gain that was redone or undone | 0.2% | 0.1% |
| Marked `incomplete` | 73 | 21 |
| The largest node's memory | 3.0 GiB | 3.1 GiB |

The first run's last ten results were all on one machine, which was busy to the end. Its replicas had up to half of its one core, while other circuits closed.

## What stands in the way

The machines are busy, and the jobs are within twice the limit for the work that they do. But **400 machines do twice the work that the count needs.** Twenty left only 0.2% more, with 19,200 core-seconds.
On 463 cores that is 41 s, so by this stricter limit the job of two minutes takes 2.8 times too long. Both columns are of `c2342fc8`.

| Left; seconds of search | 20 machines, 20 minutes | 400 machines, 2 minutes |
|---|--:|--:|
| The whole batch | 6,627,935; 16,500 | 6,613,808; 39,700 |
| The mixed circuit of two million gates | 450,750; 817 | 452,673; 2,528 |
| The routed circuit of one million | 228,970; 1,210 | 251,046; 1,995 |

- **A crowd on one large circuit gains less than a few workers with more time.** The routed one alone leaves 22,000 more, after more search. Redone gain is 4.1% against 0.1%, so it explains only a part.
  Our guess is that too few passes can follow one another in two minutes, and that tiles are smaller. That was not measured.
- **The start.** A tenth of the workers save nothing for 15 s, and the storing nodes are at their busiest then. In a profile of one, the checker was the largest function, with a fifth of the busy time. Five replicas and the owner each check a diff.
- **The end.** 141 circuits were final 8 to 16 s before the deadline, and the others about 4 s before. The client then needs 27 s to fetch, on all of its cores.
- **The search levels off.** The spot night searched 8.7 times as long as the short job, and left 2.7% fewer gates. So a faster cluster would change a night's count little. A better search would.

## No run on 1,000 machines

Control now forgets workers and relays requests, and owners prefer storing nodes. The spot night tested each of those, with 1,406 names and 391 workers lost at once. The limit that it found is the storing nodes' cores for each worker, which 400 machines show.
So we did not borrow 1,000. That leaves [ten nights](tenfold-on-machines.md) unmeasured on this build, and each family's gain in them still unknown.
