# Cheap groups

## The problem

3,000 circuits of 20 gates took 6.2 GiB on four threads, and 1,033 had a gain after 30 s. Each replica had a thread, an open log
and its own 170 KB copy of the library, compressed again for each circuit. Regions multiply groups.

## What changed

| Cost | Change | Other options |
|---|---|---|
| A thread for each replica | One pool of at most 32 threads, or one for each core. An input hands the replica to it. With threads to spare a replica keeps its own for 20 ms. | A task for each replica that hands rounds to a pool: two wake-ups for every round. Not built. |
| An open log | Closed when its replica leaves the pool, once synced | A cache of handles: more code, for 5 µs |
| The library | Once for each node, by hash. A root needs it on disk, and a peer asks for it with its next fetch. | A group of its own: losing three disks would then lose every job. |
| Up to five entries for one root | An input of up to 64 KiB goes in one batch to one replica | |
| Two journal commits for a new folder | Folders are synced after the log's first sync | |
| All circuits walked for each change of the catalogue, and for each lease | Only what is new; a shortlist of 512 | |
| 10 KB for a sleeping replica | 4 KB: the rooted history is boxed | |
| Freed memory that stays resident | An idle node has both allocators give it back | |

## Figures

`benchmarks/tiny_circuits.py` makes the inputs. These include the shorter first leases and the extractors' shared threads.

| | `b029919` | Now |
|---|---|---|
| 3,000 circuits, 30 s, four threads | 6,376 MiB; 1,033 with a gain | 614 to 663 MiB; all 3,000 in three runs, which took 26.6, 32.7 and 39.6 s |
| 30,000 circuits on six nodes, 90 s | not tried | 16,537 with a gain, and exit code 1 after 98.6 s. A node held 18,375 groups in 1.1 GiB, with 51 threads and 24 open files. |
| Six nodes after five batches of 200 circuits and their sleep; 60 to 70 MiB when idle | | 176 to 202 MiB; 234 to 499 without giving back. One run each, the first with sleep after 40 s. |

The first two rows ran side by side on a machine whose host was contended, which may explain the overruns; they were not repeated.
The second misses its aim in that time: about 22,000 groups were founded. Each takes a save in the catalogue and several syncs on
each of five replicas, 32 groups at a time. Founding many groups with one note and one sync is the next step.

The store under load, on five local nodes, old and new in turn:

| `scale blow-up` | `b029919` | Now |
|---|---|---|
| Slowest 1% of saves at `--rate 50500` | 17.9, 17.0, 19.2 ms | 19.3, 18.1, 19.6 ms |
| Diffs a second at `--rate 0` | 345, 321, 329 thousand | 328, 315, 304 thousand |

The new build is a little behind in each pair, by 2 to 8%. I did not find out whether the pool or the new extractor is the cause.

## What a group still costs

On six one-core machines, 30,000 circuits of 20 gates are founded at about 140 a second, and then searched at about 80. So each takes some 80 ms of the
cluster's cores, of which search has 7. By the profile of one node, a fifth is the network's tunnel, a quarter the kernel under syncs and wake-ups, and no
function has over 4%. About a hundred messages and a dozen syncs go into each circuit, whatever its size.

| Change | Saves for each circuit |
|---|---|
| A replica logs all five starts from its founder's list, and waits 250 ms for that list | Up to 20 syncs, and 80 statuses |
| The best is read from a replica's published status, if it holds nothing unsaved | A wake-up of a pool thread for each read |
| The client looks only when the steward quotes another cost | Five of the six requests of a poll |
| Only the first steward is asked for its counts, unless there has been a takeover | Eight of ten requests |

Together with [the closing](deadline.md#thousands-of-circuits), 3,000 circuits on six nodes that share four busy cores went from 1,483 with a gain in 40 s to 2,708.
That is one run each, at different loads. I did not measure the changes apart. The next factor needs many small circuits in one group, which is not built.

## The store against `b029919`, again

The deficit above did not repeat on a quiet server. I had two suspects, and tried each by a switch, in three rounds of 14 s. The host was contended in the second.

| `scale blow-up` | `b029919` | This build |
|---|---|---|
| Thousands of diffs a second | 310 to 326; 227 to 325; 282 to 297 | 334; 264; 295 |
| The same, with no scrub | | 334; 271; 307 |
| The same, with peers' entries decoded on other cores | | 338; 251; 300 |
| Slowest 1% at `--rate 50500` | 19.4, 28.4; 16.8, 19.6; 20.4, 20.4 ms | 19.4; 21.4; 20.1 ms |
| **The same, taking in acknowledgements during the pace** | | **11.9; 21.2; 13.3 ms** |
| The median save, likewise | 11.4 to 11.7 ms | 6.4; 9.3; 7.2 ms |

So neither the pool nor the scrub costs anything that shows, and runs of one build differ by more than the builds do. What sets the latency is
[the pace](store-stalls.md#pacing-42f78c7): a save waited for up to 6 ms three times, at its replica, at the peers, and at its replica again for their statuses.
A status needs no sync, so the third wait is gone. Decoding ahead gained nothing sure, and was dropped.

## Memory after five real batches

Five batches of `generate --circuits 200 --gates 1M`, 15 s each, left six one-core machines at 577 to 643 MiB 330 s later, against 80 when idle.
The aim is 200 above idle.

My first guess was the workers: a node keeps up to 256 MiB of rewrites from job to job, and nothing made a search thread give back its freed
pages. `72cf8b0` mends both: after two idle minutes a worker drops its searcher and keeps 24 MiB of rewrites. At 330 s six local nodes still had
629 to 739 MiB, so that was not the main cause. One run on `d1edab2` with different nodes told the causes apart, in MiB:

| Node | Idle | After the batches | 150 s later | 330 s | 370 s | 430 s |
|---|--:|--:|--:|--:|--:|--:|
| The default, three nodes | 81 to 84 | 1,265 to 1,343 | 942 to 972 | 516 to 585 | 468 to 568 | 242, 247, 354 |
| No huge pages | 65 | 1,208 | 902 | 547 | 467 | 229 |
| No search thread | 25 | 1,216 | 909 | 530 | 434 | 185 |
| Neither | 15 | 1,094 | 835 | 466 | 381 | 151 |

So replicas hold nearly all of it, and 330 s was too early to look, on that busy server at least: memory fell until 430 s, and not after. Five of the six nodes end 136 to
164 MiB above idle. One ends 271 above, and I did not find why. A search thread adds next to nothing to that; I did not measure what it added before `72cf8b0`.
