# A circuit and its proof in slices

**Problem.** `verify` took 7.6 GiB for 50 million gates, and refused more. It held both texts, both lists, one linked graph and all the rewrites.
The aim was 60 million gates in 1.5 GiB, with a proof that different nodes can write, through rounds in which neighbours move their seams.

The machine had a load of 35 to 115 on 32 cores, so times are processor times unless they say otherwise. Programs that are compared ran at the same moment on one core.
One binary against itself then agreed within 1%, though it varied by a quarter from one run to the next.

## The file's order is not the regions' order

My first thought was to stream: read a slice of the input, apply its diffs, compare it with a slice of the output. But a compiler lists gates layer by layer, and
60 million of them have 150,000 qubits. A slice of the file is then a few layers, with nothing to gain, and a useful region has gates from all over the file.
So the first cut is a distribution sort, and so is the last comparison. Only the last option below was built; the others' figures are estimates.

| Where the gates wait | |
|---|---|
| In the text, which is read again for each region | 240 readings of 1.2 GB |
| In the proof, as a copy of each region's root, tied together by hashes | The verdict would rest on a hash, and each round would add the circuit's size to the proof |
| Packed in memory | 1 GB for each copy of 200 million gates |
| **Packed, and in temporary files past 256 MiB** | Without a temporary folder it is the option above |

A circuit of up to 2 million gates stays a plain list, so a night's results pay nothing for packing.

## The reader

It borrows names from the text, and some files are read twice. Feeding it windows from a stream would have changed every lifetime and offset in the trusted reader.
So a large file is mapped, and pages are given back behind the reader. The price is that `ulimit -v` still counts the file. Fences get their numbers only at the end of
a file, so slices that have any are packed again then.

## The proof

| A cut as | |
|---|---|
| Nothing, with diffs in the numbers of the whole graph, as before | A writer must know how many gates all other regions have made, and `verify` needs the graph |
| A region for each gate | Depends on how each result is listed, and costs bits for each gate in each round |
| **The ports of each wire that each region takes** | Two numbers for each cut edge. It is sound by construction, since labels cannot fall along a wire. |

A part numbers its gates by first wire, which also depends on the graph alone. So a node writes an ordinary proof of its region, `as_part` renumbers the anchors, and the owner
only copies bytes. I did not nest whole proofs, as a layout does, because each would prove its lemmas again.

A part may have its own rewrites, or name the file's. Own ones bound memory, and repeat what several regions share. One `Draft` for all regions uses the file's. A region remembers
the cut that made it, so no caller of `Draft` had to change. The result of 50 s on 1 million gates, in two rounds of eight regions, checked twice on three cores:

| Form | Steps | Wall | Processor | Memory |
|---|---:|---:|---:|---:|
| Whole, by `d82d189` | 2.9 million | 1.55, 1.46 s | 2.35, 2.27 s | 289 MiB |
| Cuts and parts, by `d185dd0` | 3.5 million | 1.02, 1.05 s | 2.45, 2.40 s | 245 MiB |

These are two searches, so their proofs differ.

## The cut

The sweep needed the list and 16 more bytes a gate. It only ever asks for the next gate on a wire and its urgency, so it now works on a stack of bytes for each wire, with urgencies as
differences. The same skeleton finds the order in which measurements must be written. Planning and making the first cut of 60 million gates raised the peak by 136 MiB, and took 13 s of wall time.

## Growth

[The last table](#at-three-sizes) has 6, 18 and 60 million gates. Memory grows by 1.5 times in `verify` and 3.2 times in the writer, for ten times the gates. The writer's time
is linear. **That of `verify` is not quite:** 1.20, 1.32 and 1.64 µs a gate. No pass is worse than linear in gates, but these circuits also have ten times the qubits, so tables by wire leave the cache and
each region's graph has a marker for each of 150,000 wires. I did not separate that from the load. Unpacking is the largest single cost, at 16%, since each pass does it again. Distributing
gates to regions, hashing the input and counting pairs each use one core, and I did not measure on more than three.

## Ordinary results: the aim of half the time is missed

The release's results for 30 generated circuits, with 3 million gates and 17.6 million steps, in three runs:

| | Core-seconds |
|---|---|
| `d82d189`, one process each | 16.3, 15.6, 15.9 |
| `d185dd0`, one process each | 14.5, 13.8, 14.3 |
| `d185dd0`, `verify IN OUT` | 11.6, 11.4, 11.6 |

| Change, each on top of the last | Gain |
|---|---:|
| A node of 32 bytes in place of 48, with angles that are no whole turns beside it | 4 to 5% |
| A match follows its new gates first, and then its closing edges, with no branch between | 0 to 2% |
| A rewrite is kept decoded only from its second placement | 3 to 4% |
| Plain operands are read without tokens | 2 to 6% |
| One process, which proves the library once and reuses its pages | 17 to 20% |

A full night has longer proofs, so the last gains less there. I had guessed that the smaller node would give over a tenth. Steps are now 39% of the time, at about 1,400 instructions
each, and nothing else has more than 8%. Half would need shorter proofs, or generated code for each size of rule in the trusted core, which [an earlier entry](cost-of-checking.md) also declined.

## At three sizes

The example `slices`, which [pieces](pieces.md) have replaced, wrote these proofs.
These are single runs on three cores of a loaded x86-64 machine. Only `verify` was a release build.

| Gates | Proof | `generate` | The example, without its searches | `verify` |
|---:|---:|---:|---:|---:|
| 6 million | 16 MB | 3.3 core-seconds, 130 MiB | 4.9 s, 181 MiB | 7.2 core-seconds, 390 MiB |
| 18 million | 47 MB | 8.3 core-seconds, 143 MiB | 11.8 s, 255 MiB | 23.7 core-seconds, 452 MiB |
| 60 million | 161 MB | 23.5 core-seconds, 310 MiB | 41.1 s, 580 MiB | 98.6 core-seconds, 583 MiB |

With `--threads 32` the last takes 1,040 MiB. A longer search adds about 0.4 core-seconds for each million steps.
`generate --tenfold` takes 83 core-seconds and 365 MiB on two cores, and writes 5.2 GB.
