# A deadline that compares no two clocks

## The problem

A job announced the Unix time at which its search ends, and each node compared that with its own clock. With the client's clock an hour
behind, no node searched, and the exit code was 0. The deadline must also hold with no client, and for a node that starts late or again.

| Option | Why not |
|---|---|
| Announce a duration, and count from when it is read | A node that restarts begins every unclosed job again, in full. |
| Each node writes down when it first read the job, by its own wall clock | A new or wiped node has no such file, and a wall clock often jumps just after a boot. |
| The client asks each replica's clock, and announces five deadlines | The same jump, and workers would need a second mechanism. |
| **Readings of the job's own time, saved in the catalogue** | Chosen |

The client saves about 32 readings. A node counts on from the highest that it has heard, on its monotonic clock. Every reading is late when it
is heard, so a node can only be behind, and merging is a maximum. If the client goes, the catalogue's five nodes save the readings, rounded so
that they make one note. The last is the end itself, so a finished job stays finished. The stored announcement is unchanged: only the
difference of its two times is used.

The price: while the client and all five catalogue nodes are down, the job's time stands still, and it gets the rest when they are back.

## Faults that looked like success

A circuit with no gain can be optimal, short of time or the victim of a fault. Only the last should change the exit code. So the client asks
only about circuits for which no search was reported, and blames only what it can name: a failure that a steward or worker posted, a majority of
replicas out of reach, no search thread on any node that answers, or an error that it met itself. A status that merely times out is no
evidence, since a job of 0.1 s leaves no time for one.
