# Closing the replicas of finished groups

## The problem

A finished group kept about 30 kB on each of its nodes, [until they aborted](bugs/finished-jobs-filled-the-memory.md). The aim is 100,000 finished circuits on five nodes of 1 GiB, which leaves about 4 kB for each.

## The options

| Option | Verdict |
|---|---|
| Count the sleepers, and refuse new work | It turns an abort into a full cluster. Not built. |
| Trim a sleeping replica | Its roster, log index, status channel and driver would all stay. A guess of 8 to 10 kB; not built. |
| Close it, and open it as a start does | The mechanism was there. But a new start must catch up from three that have, or from all four. Once all five had closed, two deaths would leave a finished job stale. Not built. |
| Close it, and go on later **in the same start** | Built. |

A replica distrusts its disk because it cannot tell an old one from a good one. Its own process can: it keeps a *bookmark* with the start's ID, the log's vector and length, and the peers that were level. If the log still has just those entries, all that the replica said holds, and to its peers it has only been slow. If not, it is a new start, which is not ready until it has all that was saved. So no rule of the roster changes, and nothing is stored.

A bookmark with no peers was the first design. Each resumed replica would then have asked its four peers, and woken them, for every read.

## When it closes

Resuming reads the whole log, and a job's end may ask for a region of an early round with little time to spare. A node does not know when a job ends. So a replica stays open for 10 s after its last use, and one more for each 10 KiB of its log: under two minutes for 1 MiB, and three hours for 100 MiB. The open ones are then few at any rate of work, and the same rule fits groups of files.

A replica closes though a peer is away. It notes that, and is opened when the peer comes within reach. A log with a gap of damage stays open, since the check of a resting log would fail on it at every pass.

## Figures

Five nodes under `ulimit -v` of 1 GiB, jobs of 1,000 circuits of four gates, on a busy machine, one run each.

| | 06930d9e | Now |
|---|---|---|
| 17,000 circuits | Nodes abort after 9,000 to 16,000 | Idle nodes hold 410 to 433 MiB, and the next job gains in full |
| For each circuit | 30 kB resident | About 3 kB of live heap (heaptrack, 5,000 circuits) |

Of those 3 kB, control's state is about 1.1, the group's seats 0.6, and the slot with its bookmark and last status 0.7. Resident memory rose by more, about 10 kB a circuit while jobs followed one another. 100,000 circuits have not been run.

## Wrong guesses

A replica at first stayed open if its start had met any harm. But a log that was cut and copied again is whole, and such replicas never closed. The test is now whether the log has a gap.
