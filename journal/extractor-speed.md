# One extractor for a crowd: replaying real runs, and where the time went

**Problem.** With 400 to 1,000 workers on the circuit of 2 million gates, one extractor on a slow shared core takes half a
million diffs and cuts the whole circuit every few seconds. The old benchmark (`examples/load.rs`) made up its diffs, and I did not
trust it to say where the time goes.

**The benchmark.** `examples/crowd search --record` runs the real search for any number of workers, taking turns on a few cores,
and writes down the extractor's calls. `crowd replay` makes them again in five seconds. The recording used below has 400 workers,
284,584 diffs and 4,800 tiles of 8.4 million gates in all.

It showed at once that I had the wrong suspect. I expected the diffs to dominate; they took 1.3 s, and cutting tiles 2.4 s, at
286 ns a gate. Encoding took 20 ns a gate, `select` nothing, and the start 0.07 s.

## Cutting tiles

Processor time in the replay, by sampling, on a busy machine:

| part | before | after | what changed |
|---|---:|---:|---|
| moving the front | 1,548 ms | 549 ms | It runs along one wire until it is blocked, where it took the wires in turn; it loads nodes 16 at a time and ahead; it reads no operation and no hash table for most gates |
| measuring urgency | 524 ms | about 250 ms | One pass backwards over the list of gates, as part of laying out, where it chased links three times |
| copying gates and IDs | 411 ms | about 260 ms | Two short loops, and smaller operations |
| looking for a far side | 343 ms | under 50 ms | Long edges are read from the front's wires, and a search that has opened too many edges stops |
| looking for merge candidates | 260 ms | under 50 ms | Only at gates marked as contested. One unchosen diff anywhere had cost two hash look-ups for every gate of every tile |
| the outline | 136 ms | under 50 ms | Skipped for a tile that is known to be convex |

The cuts are as good as before: 0.072 edges a gate against 0.071.

**Laying the graph out again.** New gates take whatever place is free, so a tile of 1,600 gates came to touch 235 blocks of 32
nodes, against 143 on a fresh layout. The extractor now rebuilds its graph from its own circuit, which also measures urgency and
gives back the 40% of places that the first pass emptied.

| when | cutting tiles, with rebuilding |
|---|---:|
| whenever as many gates are new as the graph has, and one lap has passed | 253 ns a gate; two rebuilds, one in the middle of the first flood, took half of it |
| **the same, after three laps** | 177 ns, together with the cheaper far side and outline |

I first meant to let a new gate take the place of one that its diff consumes. That keeps the layout for nothing, but the undo log,
the search and the front all rely on a removed node staying readable until the edit ends. Not built.

**Not built: tiles as unions of cached blocks.** Encoded blocks would be copied and not walked. But cuts could then move only by
whole blocks, a diff across two blocks joins them, and a lap already takes a fifth of a second.

## Taking diffs

The profile is flat: a diff consumes 14 gates and makes 11, and each touches five tables. Loading ahead in stages (makers,
holders, nodes, neighbours, the rewrite's circuits, and the chain of the next diffs to leave the pool) gave about 15%. I had hoped
for a factor of two. Half a million diffs cost under 3 s of the server's core, so I stopped there.

The store's load test is different: all but one diff in 2,000 gain nothing, and they form deep lines. Each was weighed with all its
unchosen ancestors and then given a component. Such a diff is now only listed, until a child that gains or a cycle needs it:
1.15 million diffs took 2.55 s and take 1.52 s, making them included, and the same 594 are chosen.

## Memory and bytes

An operation takes 24 bytes, and nearly all are one of a dozen. The graph keeps those once, and four bytes for each node, which the
search's graphs gain too: 36 bytes a node for 56. The pool gets 8 bytes for each gate where it had 32.

A tile takes 6.9 bytes a gate, down from 7.4, since a gate of the same diff as the last no longer names it. About 3 of those
bytes are diffs' IDs, which are hashes; a worker needs them whole to name its own diffs.

## In all

A quiet machine, three alternating replays of one recording (204,322 diffs, 4,800 tiles), medians and ranges:

| | `4a79daa` | `ffa7dfc` |
|---|---:|---:|
| cutting, for each gate | 254 ns (221 to 298) | 91 ns (85 to 92) |
| encoding, for each gate | 24 ns | 22 ns |
| taking one diff | 5.6 µs (5.0 to 6.8) | 5.1 µs (4.9 to 5.2) |
| the start | 0.08 s | 0.08 s |
| all, with 18% more gates leased by the new one | 3.53 s (3.12 to 4.20) | 2.23 s (2.09 to 2.25) |

The gain on diffs is within the old range. An extractor of 2 million gates starts at 121 MB, where it had 160.
