# Slow saves and growing memory, on real machines

## The problem

Twenty minutes at 50,000 diffs a second on five four-core virtual machines missed two figures at 0512b42: the slowest
1% of saves took 137 ms where 100 are allowed, and memory went from 180 to 358 MiB. On a quiet server the same load
gave 8 to 15 ms, so this had to be studied on the virtual machines. All runs there are single runs.

My list of suspects was index merges, checkpoints, and syncs stuck behind other writes. Five minutes of the old
build (4a79daa) with per-thread times said something plainer:

| Seen | Figure |
|---|---|
| The replica's thread | 50 to 59% of a core in work, and 9 to 18% in the disk's flushes. A queue in front of a thread so busy stretches any hiccup. |
| Where that work went | `Index::find`, `Blocks::entry` and `pread`: 40% of parents were no longer in the hash table (my estimate from the load's shape) |
| Syncs | 120 to 420 a second at 1.55 ms, each with a commit of the file system's journal |
| The kernel and the tunnel | about 0.9 of a core |
| First touch of a page that the host has not backed | 5.2 s a GiB, against 0.6 s for a reused one. Doubling a 16 MB vector is then a pause of 80 ms, on all five replicas at the same diff. |
| Dirty pages of the index | 150 MB after 45 s, and nothing writes them until they reach 1.6 GB or ten minutes |

I never caught that last one in the act: I did not run the old build long enough. It fits "later half minutes were
worse", and it was cheap to remove.

## What was changed

The changes went in together, so the virtual machines measure only their sum.

| | 4a79daa, 5 min | 42f78c7, 5 min | da3b1f9, 20 min, a power loss at 15 |
|---|---:|---:|---:|
| p50 | 17.0 ms | 20.8 ms | 19.9 ms |
| p99 of a row (15 s, 15 s, 30 s), after the first minute | 38 to 94 ms | 28 to 34 ms | 26 to 37 ms |
| p99 of the run | 80 ms, with a pause that my tracing caused | 32 ms | 29 ms |
| p99 of the worst second | | | 201 ms, at the power loss |
| The replica's thread | 50 to 59% | 20 to 22% | 27% at minute 10 |
| The busiest process | 0.8 cores | 0.5 | 0.5 |

### An index that needs no filters for old diffs (c7bf318)

The Bloom filters were 1.3 of the 2 bytes a diff. They served one question: is this new diff a duplicate?

| Option | Verdict |
|---|---|
| Page the filters behind the cache | Not built. Keys are random, so each diff would read a page for each large run. |
| Cap their size | Not built. The same reads, a little later. |
| Ask a narrower question | Kept |

A duplicate has the same parents, so it stands after the newest of them. The ledger now places a diff first and then
looks only from there on. Parents are mostly young, so old runs are hardly ever asked and need no filter. A duplicate
now costs a placement too, and a diff with only old parents costs a page for each large run. So does a parent that is
missing: causal gaps hold 88 to 98% of the throughput at 5 million diffs, and I did not measure them at 60 million.

In front of the runs stands a cache of two million keys, in buckets of one cache line. A bucket keeps its highest
numbers, so its lowest says from where on it is complete, and one miss answers "absent" as well as "here". I first
meant it to replace the hash table too, but a table that grows while it drops items loses that guarantee, and a
small group should not pay 16 MiB. Runs keep at most 32,768 fences and interpolate between them, the block directory
is paged, the cache of entries is 64 MiB instead of 32, and a batch's parents are prefetched together.

| `replica_load`, one core of the shared machine | Before | After |
|---|---:|---:|
| us a diff at 5 million, side by side | 7.1 to 9.2 | 3.2 to 3.8 |
| Memory at 6, 18, 36 and 60 million | 84, 126, 176, 209 MiB | 135, 135, 134, 130 MiB |
| Restart at 60 million | 40 s | 31 s |

On a quiet 32-core server (three runs each) the ceiling of five replicas went from 179,000 to 201,000 diffs a second
(4a79daa) to 265,000 to 317,000 (db87c61), and its p99 from 207 to 287 ms to 71 to 84.

### The rest of the memory

The twenty minutes still grew, from 161 to 209 MiB on a plain replica and from 225 to 288 beside the extractor. The
chosen set had a page table and a bit set over all diffs, 23 MB and their doubling, although 30,000 were chosen. A
table of two levels would not help: with one diff in 2,000 chosen, nearly every chunk is in use. Both are hash maps
now, which costs about 7% in checking a selection (59 ms to 63 in the calmer of two pairs of runs; 64 to 85 in the other).

After that, 61 million diffs through one node with its extractor (in six minutes, on tmpfs) took it from 217 to
between 234 and 245 MiB. What is left should be the live gates of the chosen diffs, the tree of selections, and 2 MB
of the log's signposts; I did not take it apart.

### Syncs that need no journal (63caa13)

| `fdatasync` after 8 kB, on the machines' data disk | p50 | p99 |
|---|---:|---:|
| Appending | 1.55 ms | 2.21 ms |
| Overwriting zeros that were written before | 0.28 ms | 0.48 ms |

So the log is padded with zeros ahead of its end, which the old reader already took for a torn tail. Besides being
quicker, such a sync does not wait for other files' data. My first rule padded after any small sync, and real work,
which mixes small syncs with large ones, would have written much of its log twice; it now goes by the mean (db87c61).
Large index files are written back every 2 MiB and closed on a thread of their own.

I did not move the sync off the replica's thread. At 0.3 ms there is little to overlap.

### Pacing (42f78c7)

A quicker sync means more rounds, and each round sends eight packets however little it holds. A round with six or
more inputs is now followed by the next no sooner than 6 ms after its start, unless there is a backlog. A lone
writer is not slowed. It is a real trade: on the quiet server p50 rose from 4 to 11 ms, and p99 with a silent
replica from 11 to 20 ms to 20 to 34. On the virtual machines the kernel's share fell from 0.72 to 0.99 of a core to
0.42. I tried no other pace.

### The benchmark stalled itself (857d2af)

The new build still showed 136 ms at 20 s and 260 ms at 40 s, and never again. Twice the time and twice the pause
is a hash table doubling: the benchmark's set of first IDs, under the lock that all writers share. With a B-tree the
first two rows are 33 and 27 ms. The old figures include those pauses too.

## The extractor's replica dies (a7e8c80)

Every earlier run had happened to cut the power of a replica that did not extract. When I cut the first one, after 45 million
diffs, the slowest 1% of saves took 3.3 s. Its successor read the ID of every live gate's maker, and 200,000 unchosen diffs, in one
hold of the replica. Pings were still answered, so no writer moved elsewhere. After 25 million diffs sent in 100 s, the same hold
took only 0.56 s, a third of it for the IDs, so a short run hides most of it.

| Option | Outcome |
|---|---|
| Refuse saves as busy during a long hold | Not built. Those already inside still wait, and with two replicas dead all do. |
| A fixed count of reads for each hold | Not built. 1,200 holds, each behind a round of the replica, would pass the 5 s for a new best. |
| **Copy the graph, then read from disk for 25 ms at a time** | See below |

| Power cut after 15 of 20 minutes, one run each | bbd5f71 | a7e8c80 |
|---|---:|---:|
| p99 of the worst second | 3,250 ms | 236 ms |
| Longest wait for a best that holds all acknowledged gain | 3.9 s | 4.5 s |
| p99 of the run | 28 ms | 26 ms |

Both margins are thin, at a history a hundred times that of the largest real job.

## Disk: still 117 bytes a diff

The log has 41, the index's entries 68 and its runs 8.

| Option for the entries | Bytes a diff, in all |
|---|---:|
| As they are | 117 |
| zstd level 1 on each block (1.12 times, 0.5 us a diff) | 110 |
| Deflate on each block | 105 |
| No diffs in the log, and a synced index | Not built; see [history on disk](history-on-disk.md) |

None of the cheap ones reaches 100. Real diffs take about 450 bytes, mostly for their rewrites, so I left it.
