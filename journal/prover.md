# Replaying proofs on a replica's other cores

## The problem

A replica is one thread, since it is a state machine. With 1,000 workers on one circuit, all five were 88% busy to the end, 63% of that in the
replay of steps, on machines whose other three cores were idle ([the runs](scale-runs.md)).

## Options

| Option | For | Against |
|---|---|---|
| Check every batch on a pool before it reaches the replica | The replica never replays | Duplicates are replayed too, an idle replica pays a hand-over for each batch, and order must be restored |
| Fan out inside the replica's step | Simple | The state machine would own threads, which the simulation cannot replay. A late batch is often one long proof. |
| **Let other cores start on what waits in the inbox** | Nothing changes while the replica keeps up, or on one core. The replica checks whatever it does not find done. | Some proofs are replayed twice. |

I built only the last. A rewrite's ID leaves out its proof, so the replica takes a checked rewrite only if the steps are the very ones that it
is about to log. Otherwise one valid proof would vouch for an invalid one of the same rewrite, and the log would not open again.

## Is it still worth its 250 lines?

[Pruning](pruned-proofs.md) came the same day and made proofs five times shorter, so I expected to take this out again. Three alternating runs on
32 cores, `c2ace30` against the same with `fcb6136` reverted. The figure is the time until nine tenths of the run's gain was checked.

| | Without | With |
|---|---|---|
| 2 million gates | 8.8, 9.0, 10.1 s (stale) | 7.8, 7.9, 8.3 s |
| The same on 8 nodes | 10.0, 10.8, 13.4 s (stale) | 9.1, 9.2, 9.7 s |
| 1 million gates of look-ups | 8.4, 8.9, 8.9 s | 6.0, 6.7, 8.2 s |
| 1 million gates of Trotter steps | 5.1, 5.2, 5.2 s | 5.3, 5.4, 5.6 s |
| The same on 8 nodes | 5.4, 5.5, 7.3 s | 5.2, 6.2, 6.4 s |
| hwb12 | 2.1 to 2.3 s | 2.0 to 2.2 s |

It stays. The long proofs now come from the first pass, as in a table's columns, and a whole crowd waits for those.
