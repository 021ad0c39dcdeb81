# Replaying a whole cluster from a seed

## The problem

A third of the 341 bugs on record at `d82d189` lay in agreement between nodes (model-labelled), and no seeded run had found any of them. Three simulations each ran
a part: one group of replicas, the rounds on one replica, and the leases. None ran a host, the transport, or the loops that drive a steward or a worker.
Those use real clocks, sockets, threads and unseeded random numbers.

## Threads

Turmoil gives each machine a tokio runtime with a simulated clock and network, all on one thread. But a replica's driver blocks on a condition variable and in syncs, a
steward blocks on the replica's mutex, and a worker is one long blocking loop.

| Option | For | Against |
|---|---|---|
| Make them tasks, and run blocking work in place | No `unsafe` | It rewrites the tuned loop of the replica. A sync then takes no time, so nothing can happen during one, and no disk can stall. |
| Real threads that pass a baton | No `unsafe` | Two system calls for each switch. Planted bugs and turmoil's world belong to one thread. |
| **Coroutines**, each resumed by a task | The code stays as it is, with other imports. A sync takes time while its lock is held. | One `unsafe` line. A task that needs a lock which a syncing thread holds cannot wait, so that sync ends at once. |

Only the third was built. A killed process's coroutines are unwound, or each of a run's twenty starts would leak a node.

## How a seam knows

A cargo feature would cost nothing, but `--workspace` unifies features, so tests would run other types than users do. Instead each seam looks at one
thread-local pointer. The program is the same with or without a simulator, and turmoil is no dependency of it.

Five nodes on one 32-core machine take `blow-up` from 400 connections for 10 s. The two commits ran in turn:

| | `d82d189` | `655a5adb` |
|---|---|---|
| Thousands of diffs a second, flat out | 314, 303, 312, 302 | 319, 305, 314, 317 |
| The slowest 1% of saves then, in ms | 78.7, 81.9, 79.2, 77.2 | 75.6, 78.0, 76.9, 73.2 |
| The same at 41,500 diffs a second | 21.2, 12.2, 12.0, 12.1 | 12.1, 12.2, 12.2, 12.5 |

The same comparison ran a batch (`generate --circuits 24 --gates 1M --seed 9041`), and found that a fifth more gates were left. That was
[a bug of this work](bugs/nodes-did-not-route.md). After the fix, eight nodes with three threads each had it for 15 s on an idle machine. In turn,
`d82d189` left 245,446, 243,235 and 242,366 two-qubit gates, and `fd2fa5d1` left 240,731, 241,240 and 240,787. All results were verified. That commit also has
changes to the search, so this shows no loss overall, and not the seams' cost alone.

## Disks

| Option | Against |
|---|---|
| A file system in memory, or turmoil's, which is unstable | The data folder uses locks, inodes, times of birth, modes and `statvfs`. All would need a twin. |
| The store's simulated `Disk` | It leaves out `Folder`, with its padding and its syncs of folders, and all of the node's own files. |
| **A real folder, with only syncs through the seam** | Linux only. Disks never fill. About 15% of a run is in the kernel. |

A sync copies the file or the folder's names to a record, and a loss of power goes back to that, or part of the way.

## Search

Simulated time stands still while code computes, so a lease's time becomes a number of tries, and the thread then sleeps for as long as those stand for. That is the one
branch in a worker that a real node does not take.

## What a replay needed

- **`--cfg tokio_unstable`.** `select!` and `watch` draw from tokio's own generator, which only that flag lets turmoil seed.
- **Seeded hash maps**, not ordered ones. Production keeps its look-ups, and seeds differ in the order of maps, so nothing comes to rely on one.
- **An order for a killed process's destructors.** Tokio drops tasks by an ID that all real threads share. So connections are closed together afterwards, and random draws made meanwhile do not count.
- **No draw that depends on a temporary file's name.**

TLS needed nothing: its bytes are random, but turmoil times segments, whatever is in them.

Turmoil cannot pause a machine, so every task is spawned through a gate. A machine that it has crashed does not refuse connections, so a killed one runs an empty program instead.

## The cost of a seed

At first a seed took about 8 s of a core. In a profile, 23% was each started node compiling the library's matcher, 17% its parsing the library, and over 12% P-384 in handshakes. Search was 9%.
With one compiled library for the process, Ed25519 keys and mimalloc, a seed takes about 4 s. The three were not timed apart. So 20,000 seeds need about 45 minutes of 32 cores.

## Receipts are checked on the disks

A reader notices a save on too few disks only after several faults in a row, and any change to a node draws the seeds anew. After a change to the scrub, none of the 40 seeds of its test
showed an acknowledgement before the sync. So each holder that a receipt names must now have the diff in the synced part of its log, unless it has lost its disk since the group was made. That draws no
random number, and the seeds and their limits are the same.

### A second time

With control and owners a seed had grown to 11 s. Each change is given by its share of that profile. They were not timed apart.

| Share | Where | Change |
|---:|---|---|
| 20% | Turmoil ticked every machine's runtime and every link in each millisecond. | It is replaced by one runtime, a set of tasks for each process, and a queue of packets. `9793c196` is the last commit with it. |
| 10% | A restarted node parsed the library, and each job replayed its lemmas on each node. | A process shares one checker for each library. Real nodes gain too. |
| 9% | The key exchange on P-384 | X25519. Putting it first did nothing, since the server ranks what is offered. |
| 7% | The first pass weighed the same one-qubit words in every tile. | They are kept. Real workers gain too. |
| About 7% | The kernel zeroed pages, and kept the disk's journal. | Memory is not given back, and folders can be in `/dev/shm`. |

A seed then took 3.5 s. Both figures are of a build with debug assertions, on a machine at a load of 45 to 100, and of 10 and 20 seeds. The aim of 2 s was missed. What is left is flat:
node and transport 15%, search 14%, Raft 12%, TLS 12%, files 12%, the store 8%.

Sets of tasks also made a kill simpler, since they are dropped in a fixed order. A pause is just a set that is not polled.

## Checks that do not wait for the damage

A reader notices a save on too few disks only after several faults in a row. An acknowledgement before the sync took 27 seeds of the 40 that its test allows, and any change to a node draws those anew.
So the simulator now looks at the synced bytes of the logs, whenever a note is confirmed, control names an input or a result, or a group changes. The first seed then showed that bug, and a save at two.

Likewise a voter with an old disk is caught by its term, before it has lost anything. And a node speaks for deposed owners, since a real one is hardly ever late at just the right moment.

The store's own bug of counting a former holder's acknowledgement is planted only in the store's simulation.

## Longer runs

Seeds 1,000 to 2,999 ran on six builds, from `e7e71398` to `318af7cf`. Three failed, all before `e8c97200` and `e24a95b5`: see [the late job](bugs/submit-wait-not-counted.md) and
[the group that never healed](bugs/founders-never-healed.md). The last 750 had those fixes. Seeds 100 to 199 passed at `318af7cf`.

Those took 5.8 s each, at a load of 170. They have two fifths more circuits than before. The rest of the rise from 3.5 s was not traced.

Seeds 3,000 to 3,149 passed there too. Later runs took fresh seeds from 3,150 on:

| Build | Seeds | Failures |
|---|---:|---|
| `35a4a57b`, with the limit on files kept | 535 | Three, of [a wrong check](#the-last-jobs-gain). Seed 51 found [a node that was never ready](bugs/stray-log-kept-node-unready.md). |
| Three between `68385e50` and `198a5477` | 755 | |
| `198a5477` | 480 | 4706: [repairs that waited for each other](bugs/repairs-waited-for-each-other.md) |
| `0a595aff` | 100 | |
| The same, with the fix of `7908d585` | 520 | 5065 and 5485: `optimize` ended 1.3 and 2.9 s late |
| `c6257dd2` | 550 | 5692: the last job gained nothing. All three nodes that had searched were drained, and no other worker asked for a tile. It seems that none was left, which the faults do not rule out. |

In one of 5065 and 5485 all nodes lost power a second before the end, and in the other a disk failed and a node was cut off in the last two seconds. A scripted fault showed the same lateness, and
[that is fixed](bugs/stand-in-had-no-chance.md). The two seeds were not replayed on their own build with the fix.

## Wrong guesses

- That search would be most of the cost.
- That the first runs would find bugs. About 700 seeds, at three stages of this work, broke no promise.
- That an ambush alone would soon show a save at two, or an acknowledgement before the sync. It took 13 and 14 seeds, probably since the other replicas mostly have the diff too. With partitions, or stalled disks, it took 2 and 7.
- That a client could send the late commands. Its key may not, so that fault did nothing, and only a planted bug that went uncaught showed it.

## What else decided a run

On another machine two tests failed that passed here: seed 6 could not fetch a result, and a seed did not replay. Seed 6 was then run with one thing changed at a time.

| Change | Trace |
|---|---|
| An empty cache of libraries; backtraces on or off; a longer folder on another file system; one core; 1,024 open files | The same |
| 500 open files | The same failure, at the same millisecond |

So it was no bug of the product. Each test had divided the limit on open files among its own worlds, but eighteen tests share a process. Under the kernel's usual hard limit of 4,096, both failed here too.

| Option | Result |
|---|---|
| **Each world waits for a share of the process's limit** | Four at once under 4,096. The tests then had at most 1,866 files open. |
| **Keep a synced file by a hard link**, not open | Files were two thirds of seed 6's 624. But a run with many regions has up to 960 open, nearly all folders, which cannot be linked. |
| Know a folder by a marker in it, or by its times | Not built. Nodes would see the marker, and file systems differ in their times. |

Reading all that simulated code can reach found four more ways in, of which none was seen to change a trace: the client read the real process's memory and its limits; a status had the real
process's ID and usage; a report had its stages' real seconds; and a child of the test process holds the lock of a killed node until it has started. All are closed. Free space is still the real disk's.

## The last job's gain

Three of 535 seeds failed with `last was never improved`, which would have failed half of all runs of CI. The first guess had been that the first pass outlasts the job on a slow core. It does not: of 292 circuits, the
slowest gained after 9,000 tries, and the slowest core has 13,000. But in all three logs the tile changed hands after 6 to 10 s without a gain, and its search began anew. A real core makes those tries in 5 ms.

So the check was wrong to demand a gain of just any circuit that 48,000 tries improve. The last job's circuits now have pairs of CX that cancel (500 gained within 4,700 tries), and no core is then slower than three tries a millisecond.

## Margins

Any change to a node draws every run anew, so a test of a few seeds must pass for nearly every draw.

- A dozen seeds have 260 receipts on average, and their test demands 200. Of samples of ten seeds, 32% fell short of that, and 3% carried no result. The least counts stay, and the test now adds seeds until it has them.
- Each planted bug ran until it had been caught five times. Skipping catch-up took 23 seeds, an idle worker 14, trusting one replica 12, and the other twelve bugs 5 to 10. At one in five, 40 seeds miss once in 7,500 draws.
- The 13 scripted tests ran with 25 draws each. One failed in two: its pause of control ended just before the cut that it was to spoil gave up, so the cut could succeed. The pause is now 20 s, not 16.

## Waiting for open files could deadlock

Under a limit of 4,096 files, four worlds run at once. The storms of `consensus` made their foreign disks in a fifth world, on first use, and all four waited for that.
They now make those before they take a world. It showed only when the whole suite ran under that limit.
