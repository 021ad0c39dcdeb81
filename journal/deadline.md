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
