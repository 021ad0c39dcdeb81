# Search keeps to the memory that is spare

## The problem

Admission counts 240 bytes for each gate of an input. What a search makes of those gates has no such bound, and two kinds of input showed it:

| Input | What happened | Where the memory was |
|---|---|---|
| A QAOA layer on all pairs of 600 qubits | One block of 1.6 GB | The replay of one plan of 19 million steps, nine times what a rewrite may have. The limit was checked only after the replay. |
| Four circuits of 50,000 ZZ rotations, on nodes of 1 GiB | All five nodes aborted in 30 s | See below. |

For the second, reading suggested the index of rewrites and the checker, each of which may take 256 MiB. **That was wrong.** In heap profiles of three nodes neither showed.
Of 460 to 515 MiB in large blocks, 175 to 190 were the replicas' caches of diffs and rewrites, which had 128 MiB for each circuit whatever the node had.
The rest of the growth was the workers': wins that waited for a harvest, harvests that waited for a store which was refusing them, and 20 bytes for every gate that a lease had ever made (up to 122 MiB, in one block).

## The design

`regraft_diff::spare` has one measure for the process. It is what is left of four fifths of the tightest limit, and on a node no more than its replicas leave. All that search can do without follows it:

| What | Bound |
|---|---|
| The steps that a prover writes | As many as a rewrite may have, and as could be replayed. The recorder enforces it for every prover. |
| A fold, a carried rewrite or a fusion | Borrows its memory first. It waits for other threads' loans, and is dropped only if it does not fit alone. |
| A worker's unsaved wins | A sixteenth. It then rests until its last harvest is saved. |
| A tile that has grown, or is large and cannot save | Is given back when nothing is spare, and a small one taken. |
| The index of rewrites | Half |
| Old diffs for a new extractor | A quarter. A review weighs the rest, as it does past 200,000 diffs. New diffs are read 16 MiB at a time. |
| Each cache of a replica | A thirty-second of what its node has free |

Each has a floor of 1 to 16 MiB, so a process that can spare nothing still searches. Each is a share of what is free *now*, so any number of threads or replicas together stay within it.

## At other sizes

Five nodes with four search threads each, under `ulimit -v`, all on four cores. One run each, and no node ended in any.

| Nodes | Circuits | Time | Admitted | Removed | Resident at the end |
|---|---|---|---|---|---|
| 1 GiB | 4 of 50,000 ZZ rotations | 45 s | 4 | 36% | 368 to 481 MiB |
| 1 GiB | 40 of those | 70 s | 7 | 33% | 616 to 656 MiB |
| 4 GiB | 4 of 500,000 | 90 s | 4 | 18% | 1,758 to 1,993 MiB |
| 1 GiB | 3 QAOA layers on 600 qubits | 45 s | 2 | None of the `rzz` | 236 to 269 MiB |
| 4 GiB | 3 on 1,900 qubits | 90 s | 2 | None of the `rzz` | 1,502 to 1,661 MiB |

## Options that lost

- **Constants scaled by the ceiling.** They would have to know the number of circuits and threads, and would waste an idle node's memory.
- **Passing a lender to each search**, as fusing had. Only nodes' workers had one: a local run, `--tries`, placing and carrying had none, and folds happen in three crates.
- **Letting the checker's 256 MiB follow the ceiling.** That limit decides whether a proof is valid, which must not depend on the machine. The provers' limit keeps honest proofs far below it.
- **Pausing every search when its wins fill their room.** With `--tries` that would make the result depend on the machine's memory, and gain nothing, since such a run keeps its diffs anyway. Only workers pause.
- **Only resting when short.** One node of 1 GiB with eight threads then stayed short, as its workers kept their large tiles: 8% was removed in 60 s. With the tiles given back it was 14%, in one run each.

## Cost

With ample memory only two things change. A plan of over 2,097,152 steps is given up at that point, even if it would have split into several rewrites, and a steward reads long proofs in more turns.
A worker whose gainless wins fill their room waits for each harvest to be saved. At first it [never searched again](bugs/full-worker-never-searched.md).
With little, long proofs are dropped or stay unfused, more diffs are read from disk, and `--tries` may give other bytes than with more memory.
