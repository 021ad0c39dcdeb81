# Finished circuits filled a node of 1 GiB

**Found by** running that aim. The runs had five real nodes under `ulimit -v` of 1 GiB, on four shared cores, with their data in memory. The circuits had four gates, and names of about 90 bytes.

## One job of 1,000 after another, 9 s each, with no pause

| Finished circuits | MiB on a node, as a job ends | MiB after 25 s of rest |
|---:|---:|---:|
| 5,000 | 419 to 457 | |
| 6,000, in another run | 356 to 420 | 171 to 191 |
| 10,000 | 491 to 526 | |
| 15,000 | 567 to 596 | |
| 20,000 | 599 to 679 | |
| Between 20,000 and 25,000 | One node aborted for lack of memory | 432 to 436 |

The other four went on. The last job was final, and a small one then gained as on the new cluster.

By the two readings at rest, a finished circuit keeps about 14 kB. Control counts 3.5 kB, so it goes on giving out circuits that do not fit. I did not find what holds the rest, nor whether a longer rest frees it.

## One job of 100,000 files

| | Uploaded | Finished | MiB on a node |
|---|---:|---:|---:|
| Before control counted the records of circuits, after 223 s | 88,674 | 2,258 | 631 to 681, where nodes refuse new diffs from 614 on |
| With that, after 254 s | All, by 177 s | 3,835 | 516 to 556 |

Both were ended there. At about 25 circuits a second, the second would have taken over an hour.

## The cause and the fix

About 5.6 kB of each circuit was in use. The rest was freed memory that the allocator's threads kept while the node was busy. [A finished circuit now keeps about 4 kB](../finished-circuits.md), and control refuses a job that its voters could not keep. Five nodes had at most 295 MiB after 35,000 circuits. The run was not taken on to 100,000.

**Cost.** A node under a tight `ulimit -v` takes up to a fifth more processor time for its own work. A large control writes up to four times as many snapshots.

**Tests.** `a_resting_group_keeps_few_bytes_and_shares_its_sites`, `voters_keep_100_000_circuits_and_a_job_that_they_cannot_keep_is_refused` and `blocks_from_before_a_node_is_found_small_go_back_to_mimalloc`. None shows the allocator's hoarding, which takes minutes.
