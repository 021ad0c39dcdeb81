# The replicated log: openraft, behind our own types

## The problem

Control needs one order of commands, on voters that may be busy one-core machines, with a new leader within 5 s. Its files must open
in every later release, and one seed must replay it.

## The library

Only the first was built. The others were judged from their code and release notes.

| Option | Verdict |
|---|---|
| **openraft 0.10.2** | Taken. It has learners, joint changes, pre-vote, hand-over and snapshots, and its runtime is a trait. |
| raft-rs | No release since 2023. It draws timeouts from an unseeded generator, and the driver would be ours. |
| omnipaxos | A change of members stops the log. |
| etcd | A second service, which a simulation could only mock. |
| Paxos over the store | Elections, compaction and changes of members would all be ours. |

Its API still moves, so the version is pinned, its `serde` feature is off, and none of its types is stored, sent or exported. It is not
patched: [the gate](start-up-gate.md) and [epochs](cluster-epochs.md) fit in its traits. Its tasks and random numbers go through the seams.
A replay needs `--cfg tokio_unstable`, since tokio's `watch` wakes its waiters in a random order. The program does not.

## The files

The store's `Disk` can neither rename nor delete. So two files take turns, and each holds everything: vote, starts, snapshot and entries.
Compaction writes the other file, seals it, and empties the first. It comes once the entries outweigh the snapshot.

- **Not taken: a file for snapshots beside one for entries.** Commits would not wait while a snapshot is written, but there would be two
  files to keep in step through crashes. Control is on no diff's path. That wait was not measured.
- **Each start's first write is a whole rewrite.** So no code cuts a torn tail, and a folder that is refused has not been touched.
- **Damage needs no repair.** What is left is an old disk, which the gate mends. A frame is written only once all before it is synced, so a
  good frame behind a bad one proves damage, and the gate then counts that disk as lost. A torn tail is never taken for damage, or a blackout
  could block the cluster.
- **A failed write or sync stops the node**, until it is started again.

Tests cut each write at every byte and flip every bit of a file.

## Timeouts

Heartbeats go every 0.2 s. A follower stands after a lease of 1.4 s and a random 0.8 to 1.4 s. Time to a new leader of seven, on 60 simulated seeds:

| The leader is | Median | Longest |
|---|--:|--:|
| Killed, unplugged, paused, or unable to send | 2.5 s | 2.8 s |
| Able to send, but not to hear | 4.1 s | 4.5 s |

The last kind keeps its followers loyal, so it must fall silent. I first used openraft's `quorum_loss_probe_interval`. That goes by the clock, so a
leader that had stalled for 1.8 s fell silent too, and caused an election on both seeds tried. Now a leader counts its own missed heartbeats.
The same stall caused no election on 60 seeds.

My first test of that case gave 2.6 s, and was too kind: a one-way cut of TCP stops the heartbeats too. It now drops only the answers.

## What it costs

`cargo run --release -p regraft-consensus --example bench FOLDER VOTERS PORT`: a process for each voter, plain TCP on loopback, commands of
100 bytes, and one shared disk whose sync takes 0.25 ms. Other work was running on the machine. Ranges are of three runs; the rest are one.

| Voters | Cores for all | Commits/s, 1 at a time | 16 | 1,024 | Idle leader; follower, % of a core | Next commit after a kill or pause |
|--:|---|--:|--:|--:|--:|--:|
| 3 | 4 | 980 | 12,700 | 188,000 | 0.5; 0.3 | 2.2 to 2.6 s |
| 7 | 4 | 400 to 660 | 5,600 to 7,500 | 86,000 to 105,000 | 0.6 to 0.8; 0.3 | 2.2 to 2.4 s |
| 9 | 4 | 550 | 6,800 | 51,000 | 0.8; 0.3 | 2.3 to 2.4 s |
| 7 | 1, with a busy loop | 230 to 270 | 2,600 to 2,900 | 29,000 to 34,000 | 0.4 to 0.5; 0.2 | 2.2 to 2.4 s |

An idle voter has 7 MiB resident. A node that is no member sends nothing and sets no timer.

One round costs the leader about 1 ms of a core, and each further command in it 10 µs. So a quarter of a core is about 250 lone commands a
second: **reports from many nodes must be proposed in batches.**

A new cluster of seven first committed after 1.1 to 2.6 s, an election timeout. Its founder now stands as soon as all run, which takes 0.12 to 0.15 s.

## A replay that was not exact

Two of four seeds diverged after a kill. Tokio drops a runtime's tasks in an order that follows their IDs, which all threads draw from one
counter. So sockets closed in another order, and drew other latencies. The simulator now closes a killed process's connections in one order.
