# A finished circuit keeps about 4 kB

## The problem

Each finished circuit seemed to keep 14 kB on its nodes, and a node under `ulimit -v` of 1 GiB [aborted](bugs/finished-circuits-still-fill-a-node.md) after 20,000 to 25,000. The guess was a leak. There was none.

All runs here had five real nodes on four shared cores, a development build, data in memory, and one job of 1,000 tiny circuits after another. The names had about 90 bytes. Other work kept the machine at a load of 100 to 450. Each figure is from one run.

## What the heap held

heaptrack followed one node through 1,000 circuits, with the system's allocator for every block. Its heap peaked at 70 MB, while its peers had 285 to 307 MiB resident. At rest each circuit had left about 5.6 kB:

| Bytes | What | Now |
|--:|---|---|
| 1,100 | The group's tenure: five names, addresses and machines, in lists with room for eight | Names and sites are shared (`host/sites.rs`) |
| 970 | The resting log's status, bookmark and saved entries | Kept in their encoding (`host/packed.rs`) |
| 690 | Its slot, in a table half full | Rare parts are behind pointers |
| 610 | Control's list of rounds, with room for four | Shrunk when the circuit ends |
| 1,400 | Control's circuit, group, names and index | As it was |
| 560 | Control's log entries | A snapshot follows after a quarter of its own size, and not the whole |

## What the allocator held

The rest was freed memory. A busy node has 70 to 110 threads, which free each other's blocks. Each thread of mimalloc kept the most pages that it had needed, and a node collected those only when it was idle. So one job after another looked like a leak.

The nodes of one cluster had different settings. The table has MiB resident as a job ends.

| Program | Allocator | 2,000 circuits | 6,000 | 10,000 | 16,000 |
|---|---|--:|--:|--:|--:|
| Before | As it was | 333 | 409 | 466 | 551 |
| Before | No huge pages | 239 | 346 | 422 | 507 |
| Before | The same, and purging after 10 ms | 240 | 342 | 419 | 501 |
| Before | The system's for all | 178 | 205 | 239 | 275 |
| Packed, with fewer threads | As it was | 298 | 366 | 396 | |
| The same | The system's from 1 KiB on | 235 | 257 | 291 | |
| The same | The system's from 256 bytes on | 214 | 238 | 268 | |
| The same | Three options | 262 | 277 | 292 | |
| The same | The system's for all | 161 | 183 | 206 | |

The options have mimalloc keep no full page, take none back on a free, and collect every 200 slow allocations. In another run, each alone gave 313, 339 and 314 MiB at 6,000, and all three 289.

**Every node sets the three options.** They cost no processor time that these runs could show. **A node under a limit of less than 1.5 GiB on mapped memory uses the system's allocator alone.** That saves 90 MiB more, and took 12 to 20% more processor time for the nodes' own work. The effect of either on the speed of search was not measured.

Small circuits also no longer move to another thread to read their recipe, keep their layout, or pack their two files. That leaves about 20 threads fewer.

## The result

| Finished circuits | 5,000 | 10,000 | 15,000 | 20,000 | 25,000 | 30,000 | 35,000 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before, the fullest node | 457 | 526 | 596 | 679 | Aborted | | |
| After, the fullest node | 176 | 197 | 209 | 230 | 251 | 262 | 295 |

That is 4.2 kB for each on the fullest node, and 3.7 on the others. Control counts 3.6. The line reaches about 550 MiB at 100,000, and such a node holds new diffs back from 614 on. **The run was ended at 35,000 for lack of time, so 100,000 is not shown.** Nor were `status` or a restart tried at that size.

## A limit in place of an abort

Control always left an eighth of a node to new circuits, so enough jobs filled any node. The leader now refuses a job whose circuits a voter could not keep (`planner/owners/records.rs`). By its count that is about 107,000 under `ulimit -v` of 1 GiB, with names of up to 96 bytes. No log depends on it, since it is not a rule of `apply`.

Deleted jobs count until their purge, a week later. So a cluster at that limit takes jobs again only then, or once its voters have more memory. A job that is submitted in parts counts only the long names of its first part. A storing node that does not vote is not asked.
