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

## Wrong guesses

- That search would be most of the cost.
- That the first runs would find bugs. About 700 seeds, at three stages of this work, broke no promise.
- That an ambush alone would soon show a save at two, or an acknowledgement before the sync. It took 13 and 14 seeds, probably since the other replicas mostly have the diff too. With partitions, or stalled disks, it took 2 and 7.
