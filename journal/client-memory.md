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
