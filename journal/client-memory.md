# A client that does not hold its proofs

**Problem.** In the night with 226 workers the client peaked at 19.5 GiB for 2.7 GiB of proofs. With 400 it would
not fit in 32 GiB. It held every rewrite's steps and outline in lists that doubled, and packed all proofs after the cutoff.

## Options

Only the last was built. The sizes are estimates for 5 GiB of proofs, from 1.7 bytes a step packed and about 3.5 encoded.

| Option | Temporary disk | Work after the cutoff | |
|---|---|---|---|
| Share rewrites between circuits | none | pack 3 billion steps | Saves only what repeats, and the long proofs of late search do not |
| Spill whole ledgers | about 17 GB | read it back, and pack | Puts the disk's speed into the deadline |
| No ledger: match each diff on the live graph, as `verify` does | none | little | Cannot undo a diff without keeping it, and is a second checker of selections |
| **Append rewrites to the proof as they are checked; spill outlines** | about 7 GB | list the diffs | |

Format 2 already allowed it: blocks of rewrites come before the diffs, and nothing requires that each is used. The price
is that a rewrite stays in the proof when its diffs are later displaced. To keep that from small jobs, rewrites wait
until a circuit has 1 to 24 MiB of them, and those still waiting at the end are written only if they are placed. On a
recorded run where nothing was displaced, the new block boundaries alone made the proof 0.7% larger. I have not measured the
waste with hundreds of workers; 96% of the saved gain was in the night's results, so I expect a few percent.

Outlines cannot be dropped, since a later diff may consume any gate. The first 256 MiB stay in memory, because a circuit's first
rewrites are placed most. The rest go to one file for the whole job: a file for each circuit would run out of descriptors. It is in
the output folder, as `/tmp` is often memory. If the disk is full they stay in memory.

Three smaller things also grew with the proof:

- A page of slots lived while any gate of its 32 diffs did. It is now broken up at one live gate in eight.
- The report counts each rule's uses for every placement, known only at the end. A written rewrite leaves behind just its counts of
  rules that remove two-qubit gates.
- With `--rewrites`, each circuit put forward up to 32,768 decoded rewrites. It now has a share of bytes, and they stay encoded.

## Measured

100 circuits of 10 million gates on five nodes for 120 s, with 754,000 diffs and 29 million steps (`823acb4`): the client peaked at
1.65 GiB and `fetch` at 0.79 GiB. Sixty proofs were written in parts, 39 MB spilled, and the first release verified all 100.
What is left is 76 bytes for each input gate, about 45 for each diff and 50 for each rewrite, 512 MiB of buffers, and the allocator's
slack. That suggests 4 to 6 GiB for the night. I had too few cores to make gigabytes of proof.

Without a cluster, 2 million gates on 32 threads touched memory in these shares, by page faults with huge pages off: search 37%,
the client and the workers' tiles in flight 29%, the steward 23% and the replica 12%. The replica and the client each hold a graph of 36 bytes a gate. Sharing it
would save a twentieth, and the client would then no longer check for itself. A whole night in one process still takes 15 GiB.

## The night, and 20 million gates

The night then took 5,050 MiB, and one circuit of 20 million gates 5,242. With almost no search the night takes 2,920 MiB, which is 100 bytes a gate: the input 32,
its links 8, the live graph 36, and slack.

| What grew | Change |
|---|---|
| Pages on their way to a follower: three for *each* circuit or region that is behind, at several MiB decoded | 48 for the whole client |
| The input of a circuit that is cut, beside its regions' copies | Kept encoded, in about 4 bytes a gate instead of 32 |
| A copy of every region's graph at a change of rounds, where its pick is behind its best | As many at a time as there are cores |
| The parts of a cut circuit's result, beside the joined one | Joined a few at a time |

| 8 million gates in 28 regions, 80 s on six nodes, one run each | Peak |
|---|--:|
| `7cfa0ad` | 1,908 MiB |
| The first three changes | 1,717 MiB |
| All four | 1,559 MiB |

I had expected the peak at a change of rounds. A trace of one run shows it in the last two seconds, while the result is written: 960 MiB until then. I could not make the night's flood
of pages on four cores, so that limit's gain is not measured.

**The 100 bytes a gate remain, so memory still grows with the batch.** A bound needs circuits that sleep: drop the graph and the input's list, keep the ledger's entries,
and rebuild for each look. I estimate 15 core-seconds for one pass over the night, so a look each minute, and a result that loses that minute if the
cluster is cut off at the end. It is not built. Packing the ledger's root into 20 bytes would save a fifth, and cost each replica 12 bytes more.

## A node after its batches

| After five batches of 200 circuits and a million gates, 15 s each, on six one-core machines | MiB |
|---|--:|
| Idle | 78 to 80 |
| At the end | 1,179 to 1,274 |
| 330 s later, asleep | 577 to 643 |
| 390 s later | 517 to 574 |

**That misses the aim of 200 MiB above idle.** After three such batches of 10 s, with sleep after 10 s, a node had 209 to 222 MiB, and one that does not search 149. Having
every thread collect its own pages made that 188 to 205, and 120; the table has that change. Purging in smaller units did nothing. Nearly all of the rest is in mimalloc's arenas.
I have two suspects and have separated neither: the workers' remembered rewrites, which may take 256 MiB by design, and pages that a few small blocks of each sleeping replica pin.
