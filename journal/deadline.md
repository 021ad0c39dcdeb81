# Ending on time

## The problem

`--time` includes checking and writing. A night's results are 30 million gates and hundreds of megabytes
of proofs, and replicas may be silent at the worst moment.

## Options

| Option | Cost at the deadline |
|---|---|
| Fetch and verify everything at the end | 4 to 12 µs for each diff, on one core for each circuit: 6 s for the largest circuit alone, after a download. A store that is unreachable then leaves nothing. |
| Trust the replicas, and download the graph | Small, but the result would not be checked by the machine that signs for it |
| **Follow and check selections all along** | Only writing. Whatever happens to the cluster, the client holds a checked result. |

The price is the client's memory, which holds every circuit and its history, and a second check of every
diff when there is no cluster: about 15% of the processor time in the first seconds of a one-core run,
and next to nothing later. I kept one path instead of a faster local one.

## The timetable

Three moments are fixed at the start, from the inputs' sizes: search ends, checking ends, and nothing more
may wait for another machine. A circuit that has settled is written at once, so a job normally ends a
percent or two early. An adaptive reserve would win that percent, which is worth about 0.03 points of cut.

## What went wrong

- **Overruns.** With the whole cluster killed mid-run on an overloaded machine, a 120 s job took 120.3 s.
  The independent promise check later caught 30.03 s of 30: the client waited for report counters from
  silent replicas for half of the time left, and then again to close the job. Both now stop at one fixed
  moment.
- **A stale result called fresh.** If three replicas fell silent 1.5 s before the deadline, the last read
  hung and the flag of the read before it stood. The promise check found it. A result is now fresh only
  if a majority answered a read that *began* after search ended.
- **The last harvest lost.** One worker on 2 million gates published 100,000 diffs at the end of a lease,
  too late to be checked. A flood is now published in pieces of 16,000 as it comes.
- **A stalled disk.** The client timed three syncs before it began. With each delayed by 2 s, a run of 6 s searched nothing and exited 0.
  Another thread now times them, and each is awaited for 0.3 s at most.
- **A starved store.** With as many search threads as cores at equal priority, short local runs came back
  stale with a third of their gain. Search threads now give way in that case too.
- **Nothing at all in 8 s.** On 2 million gates with 32 cores the extractor held a 20% cut and the client
  returned its input. Workers sat on their first diffs for a 3 s lease, the client's requests queued behind
  the writers, and then one selection of 147,000 diffs was all or nothing. With short first leases, a lane for
  following, and selections of 16,000 diffs, the cut is 17.6% after 8 s, and 36.5% instead of 24.1% after 15 s.
  The path of a diff is still serial for each circuit, at about 30,000 a second, and that is what limits a
  short run on a huge circuit.

## A reserve that follows the machine

The fixed reserve did not hold. With the cores shared two to one, 300 circuits without a cluster took 106 s of 100, and 100
circuits on a cluster took 120.75 s of 120. It also guessed gates from a file's size, which is 15 times too few for a file of `ccx`.

| Option | |
|---|---|
| Larger constants | Wrong by the same factor on the next machine, and wasteful on a quiet one |
| A rehearsal of the writing, late in the job | The best measure, but the end of search has been announced by then. Not built. |
| **A multiple of the time that reading took** (`900484a`) | Free, known before the announcement, and made with as many circuits at once as writing has |

| Summed over circuits | Reading | Writing |
|---|---:|---:|
| 2 million gates | 0.47 s | 0.34 s |
| 100 circuits | 5.4 s | 4.7 s |
| 300 circuits, at a load of 50 to 70 | 36 s, 39 s | 26 s, 16 s |

Twice the reading is kept back, up to a quarter of the job, so that one stall cannot take the search away.

Those sums did not explain the overrun: 26 s on ten threads is not the 10 s that the end took. A profile of the last seconds showed
half the machine in `smaps_account`. Each circuit asked for a node's status to fill in its report, and a status measured memory by
walking every page of the process, on the threads that run the timers. With that gone (`4185605`) the 300 circuits ended 1.2 s after the cutoff
instead of 9.8 s, and 4 results were stale instead of 80. I would have blamed writing and raised the constant.

At the other end, reading 2 million gates took 0.6 s, of which half was the kernel clearing pages for the text and the gates. All cores now
share that, and it takes 0.3 s. Parsing in parallel could win 0.2 s more, and I left it. The rest of the wait for the first tile is in the replicas and the steward.
Pages of a selection are now fetched and their steps replayed two ahead of the follower, so that it does not wait for a busy replica between pages.

Three alternating runs of 2 million gates on nine shared cores, without a cluster. The later program also has a better search and quicker stewards.

| `--time` | `4a79daa` | `ffa7dfc` |
|---|---|---|
| 5 s | 11.8 to 14.8% cut, all stale | 34.2 to 35.2%, none stale |
| 8 s | 30.3 to 31.2% | 35.8 to 36.5% |
| First checked gain | 1.7 to 2.5 s | 1.0 to 1.7 s |
| First tile | 0.7 to 0.9 s | 0.6 to 0.9 s |

The first tile came no sooner here. Most likely these runs got pages that the host had backed already, and then there is little clearing to share.

## Thousands of circuits

3,000 circuits of 20 gates took 32.7 and 39.6 s of 30, and 30,000 took 98.6 s of 90. At the cutoff every circuit had a last look (6 requests),
its counts (10), two files with four syncs, and several hand-offs of its task to another thread. An unsearched one also started a thread, to see
whether that was the fault. Two constants guessed what all that takes.

Writing 3,000 pairs of small files on the busy server, from Python:

| Way | Making them | The rest | |
|---|--:|--:|---|
| Each pair syncs its files and twice the folder, 32 at once | 0.28 s | 2.03 s | As it was |
| All share two syncs of the folder | 0.29 s | 1.13 s | |
| **That, with write-back begun as each file is made** | 0.59 s | 0.71 s | Begun only when results queue for the disk |
| One `syncfs` | 0.27 s | 9.48 s | It waits for every other program's files |

Cheaper is not yet on time, since the cost still depends on the disk.

| Option | |
|---|---|
| Larger constants | 4 ms a circuit is 120 s of a job, where 0.5 ms is usual |
| Write every result ahead, and only rename at the end | Twice the work for any that changes, and 60,000 `.part` files after a kill |
| Stagger the ends when the circuits are announced | Fixed before anything is measured, and blind to which circuits have been searched |
| **End circuits in batches, at twice the pace that the first ones showed** (`client/closing.rs`) | Needs one more note, so that workers leave them and a fresh result stays the best |

The largest 512 stay to the end, so the night is untouched. Every job also keeps 2.5% in hand, up to a second: a promise scenario had met its deadline by 0.16 s.

| | Before | After |
|---|---|---|
| 3,000, `--time 30s --threads 4` | 26.6, 32.7, 39.6 s | 28.0, 28.5, 27.9 s, in 616 to 643 MiB. All gain, and none is stale. |
| 30,000 on six nodes, `--time 90s` | Exit code 1 after 98.6 s | Exit code 0 after 83.0 s, none stale. 3,462 gain. |
| 30,000 on six nodes, `--time 420s` | 15 stale | 410 s, none stale. 25,038 gain. |
| The same with `--time 500s`, and a later scheduler | | 490 s, none stale. All gain. The client takes 1.5 GiB. |

The clusters of the last column are six one-core machines; those before shared one server. See [cheap groups](cheap-groups.md) for why so few gain in 90 s.

Two more faults showed on starved cores:

- **Pages were still checked after the cutoff.** Up to three for each region waited in the pool that the writing needs. A check now stops when nobody waits for it.
- **A circuit ended as `exhausted` without its gain.** Its worker had nothing left to try, and said so while its harvest was still on its way. Such a report no longer counts.

The slack is no guarantee: with the server's load at 200, a promise scenario took 30.19 s of 30.

## The first tile

The roofline for 2 million gates is about 0.1 s: 38 MB to parse and 8 MB to send, on eight cores. Before, each step waited for the last.

| Step, on four busy cores | Before | Now |
|---|---|---|
| Load the library and derive its lemmas | 0.3 s | The same. Reading needs its gate set, which the lemmas can change. |
| Greet the catalogue, count the workers, connect to the replicas | In turn | While the input is read |
| Read and lower | 0.46 to 0.50 s | 0.20 to 0.30 s: runs of calls are read in pieces, on all cores (`qasm/reader/pieces.rs`) |
| Hash and count the input, and list its pairs twice | Before the cut | After the announcement. The first 20,000 gates mostly show that it is not routed. |
| Cut into 30 regions | 0.4 s | The same |
| Send the built-in library with each region, and parse it on each node | 150 copies | None: a node that searches has it |
| **The first tile**, three alternating runs on five nodes that share those cores | 2.17, 1.85, 2.02 s | 2.14, 1.36, 1.84 s |

The later program was built without link-time optimisation, and the load moved between 35 and 65, so the sum is rough. Writing the text of 2 million gates now takes
0.09 s on four cores instead of 0.22 s. From the cutoff to the named files took 0.4 to 0.7 s.

## Three tests that failed when starved

Their runs have 5 or 8 s. On a twelfth of a core a job may rightly do nothing in that time. Longer times for all would slow every run, and a plain retry
would hide a job that stalls by itself. So a run is repeated, four times as long, only if it fell short *and* the kernel's counts show that it waited for a core
for over half of its time and ran for under half. The assertions are as they were.

## One planner

A local run and a cluster's client each worked out the last moments, with their own constants for the slack, the syncs and the reports. The local one read the clock and the disk as it did so, so its tests needed both.
Both now use `planner`, which takes and gives seconds.

How results are lined up before those moments still differs, on purpose. A local run must tell its owners the end of search when they begin, since their rounds are planned by it. A client gives deadlines at the last moment, by its measured pace.
And the queue would trickle a huge batch out one result at a time, which measures the disk's delay and not its rate. That was judged on paper.

A short run still returns 10 to 30% early. Its last diffs get two thirds of the time of writing, and for 200,000 gates in 1 s on one core they took 20 ms of 122. So I capped that at 6% of the cores' time, with the same cutoff.
The run returned 40 ms later, but cut 4.2% instead of 7.0%, and in 3 s 12.1% instead of 15.2%. Those are single runs on a busy machine, of builds that differed in more, but nothing spoke for the cap, and I took it out.
A last harvest that misses the cutoff probably costs more than the further search gains.
