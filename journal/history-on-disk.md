# History on disk: our own index, verified and never synced

## The problem

Twenty minutes at 50,000 diffs a second is 60 million diffs, on a node that must stay under 2 GiB.
Even packed, with parents as small numbers, history in memory measured 77 bytes a diff (50 MiB at
0.3 million, 259 MiB at 3 million): 4.3 GiB by the end. And each new diff needs one look-up that fails
(is it a duplicate?) and two or three that succeed (its parents), all by random hashes.

All figures are from `cargo run --release -p regraft-sim --example replica_load -- DIFFS [FOLDER]`:
400 writers, batches of 16, one replica, the sync left out of the time. The machine was shared and
overloaded (load 40 to 80 on 32 cores), so read the times as ratios.

## Options

Three million diffs, with about 64 MiB of cache each and no syncs. The three disk rows ran at the same
time on the same four cores. Ours includes writing the log and the rivals do not. Their code is in
commit `7ef463b`.

| Index | us a diff, once past the cache | Slowest 400 diffs | Memory | Disk |
|---|---:|---:|---:|---:|
| Hash table in memory (a quieter moment) | 3.5 | 52 ms | 259 MiB, growing | none |
| fjall 3 | 45 to 50 | 1,415 ms | 395 MiB at the peak | 126 B a diff |
| redb 3, 4,096 diffs a transaction | 45 to 65 | 524 ms | 101 MiB | 168 B a diff |
| Ours | 8 to 13 | 60 ms | 78 MiB | 64 B a diff, and 41 of log |

I spent no time tuning the rivals, and tuning might halve their times. They would still miss 100,000 a
second, and their pauses would break a 100 ms bound on saves. Neither could run over the simulation's
disk without more work. The job is much narrower than theirs: nothing is changed or deleted, keys are
uniform, and the index need not survive.

Ours is about 800 lines. Entries go into 2 KiB blocks, and the newest 32 MiB stay in memory. Keys go
into a hash table as 4 bytes of key and 4 of number; every 262,144 become a sorted run with a Bloom
filter. Runs of like size merge two at a time, 48 items for each insertion, so no insertion waits for
a merge. Only the filters and the block directory grow in memory.

Rejected on paper: one filter for each small run with no merging (230 filters to probe by the end),
and a hash table on disk (a random dirty page for each diff, competing with the log's syncs).

## Sixty million diffs

| Diffs | us a diff | Slowest turn | Memory | Disk a diff |
|---:|---:|---:|---:|---:|
| 6 million | 7.5 | 36 ms | 84 MiB | 111 B |
| 18 million | 7.7 | 47 ms | 126 MiB | 115 B |
| 36 million | 7.9 | 73 ms | 176 MiB | 116 B |
| 60 million | 8.1 | 23 ms | 209 MiB | 117 B |

Time is level. Memory is not quite: it grows by 2.3 bytes a diff. Disk misses the aim of 100 bytes,
because each diff is there twice: 41 bytes in the log as peers need it, and 76 in the index as the
checker needs it. Dropping the diffs from the log would meet the aim, but then the index would have
to be synced and trusted. I kept one plain file as the truth.

## Restart

The first version (`4b04fad`) rebuilt the index from the log at each start, checking everything
again. I expected that to do. It took 32 s for 5 million diffs, which is six and a half minutes for 60
million, and that is a long time for a group to be one replica short.

| Option | Cost |
|---|---|
| Check everything again | 6.4 us a diff |
| Sync the index at checkpoints, and trust it | Not built: more syncs in the path of saves, and a second file whose loss matters |
| Never sync it; verify it (`c30b743`) | 0.67 us a diff: 40.5 s for 60 million |

The index carries checkpoints that name a position in the log and a fingerprint of all before it. A
start reads both files through, and takes the index as far as checksums and fingerprints agree. A size
and a version vector would not do as the fingerprint: a peer's log can have both the same and another
order. Proofs and selections in the replica's own log are not checked again either.

One trap: the index names rewrites by number, and a peer's entry could be logged ahead of an open entry
of our own whose rewrite had arrived first. The open entry is now closed first if it holds a rewrite.

A replica with an empty disk still checks all that it copies, at the full 8 us a diff.
