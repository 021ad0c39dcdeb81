# Cheaper checks, and why not several times cheaper

**Problem.** Every diff of a circuit passes through one thread of each replica. With 8 workers on 2 million
gates, each replica spent 6.1 s on 270,000 diffs, and 400 workers make about 100 million steps in 90 s. The aim
was to make this several times cheaper. It became 1.4 times cheaper.

## How I measured

The `history` example is unlike a real run: its diffs have no steps and fall at random. So I
kept a replica's log from a real run, and fed its batches to `Checker`, `Ledger` and `Chosen` in a scratch program.
The log has 218,572 diffs that consume 4.2 million gates, 45,538 rewrites with 6.9 million steps, and 209
selections. The machine was at a load of 25 to 50, and one binary varied by half from minute to minute. Old and
new therefore always ran at the same time, best of three passes. Two such pairs:

| CPU ms | `4a79daa` | `4185605` |
|---|---:|---:|
| Decode batches | 410, 402 | 262, 317 |
| Replay steps | 1,108, 1,133 | 847, 865 |
| File rewrites | 406, 305 | 165, 210 |
| Add diffs | 1,340, 1,278 | 1,007, 1,107 |
| Apply selections | 1,081, 1,110 | 587, 626 |
| `Ledger::new` and `Chosen::new` | 77, 58 | 82, 75 |
| **All, with freeing** | 4,460, 4,326 | **2,981, 3,230** |

The profile was flat before and is flat after. In the real replicas no function of the checker had more than
8% of the thread. The kernel's clearing of fresh pages had 25%.

## What paid

- **One cache line for a live gate.** Links, label and operation were in three arrays. Dropping the gate's name
  from the record, since a snapshot can get it from the index of slots, brought it to 32 bytes. Sixteen diffs are
  now read first, and their gates and neighbours touched in one loop. `diff-pipeline.md` found that doing so
  within one diff gained nothing. I made both changes at once, so I cannot say how they share the gain.
- **A rewrite keeps its encoding.** It was encoded for its ID, again for the shelf, and again for each log entry
  and page. That costs about a quarter more memory for each rewrite in flight.
- **A step swaps stretches.** It used to insert each new gate into its wires and unlink each old one. The shape
  now lists the right side's inner edges, and only the ends of each wire touch the rest of the graph. Wires are swapped
  one at a time, which keeps it right when two of them are neighbours on one qubit. Bare variables are copied with no
  arithmetic, which removed the checker's separate path for whole turns.
- A diff's parents were found by a scan, quadratic for the large diffs that search now folds. Past 16 they are hashed.

## What failed

| Try | Result |
|---|---|
| Insert and match without branches, using slot 0 as a dummy (`34d5b03`) | No clear gain: steps were 13 to 27% quicker on one log and 17% slower on another. Selections took 456 ms with it and 455 ms without. Removed in `0b01952`. |
| Load the rules of 32 steps ahead (`34d5b03`) | A tenth of the time of a step, for nothing. Removed in `0b01952`. |

The second was a misreading. `perf annotate` put a third of the samples on the first load from each rule's tables, and
I took those for cache misses. Then I counted: 100 rules make 94% of all steps, and 56% of steps turn two gates into two.
The samples more likely mark where the processor resumes after a mispredicted loop exit. I also suspected that the
host had turned off speculative store bypass; a ten-line test showed that it had not. These machines have no hardware counters.

## What I did not build

- **Straight-line code for each common size of rule**, behind one jump. It is the only way I see to halve the cost of a
  step, and it would put generated variants into the trusted core.
- **A selection check with no graph**: a bit for each gate, and labels on edges. It needs the graph back as soon as one
  label must move, and for the result.
- **Looking parents up ahead of time.** A third of adding a diff is a chain of misses: index, entry, outline. Doing
  it twice would overlap them, but a replica's shelf makes each look-up dear in instructions too.

## `verify`

It checked all rewrites on all cores, and then placed diffs on one. Rewrites are numbered by first use, so the placer
now takes each block as soon as it is proved, and proves one itself when it would wait. It never sees a side whose steps
have not been replayed, which kept it as simple as it was. Placing unproved sides would have needed every check of
form twice. Placing is still serial: it follows links through the one graph, and for a short run on 2 million gates
it is most of the wall time.

The gain is within the noise. On one thread, the nine large circuits after 100 s, with 12.3 million steps, took 2.9 to 4.2 s before and 2.8 to
3.6 s at `ffa7dfc`: at best 4.3 against 4.4 million steps a second, where the aim is 5. Steps are only a third of that time. The rest is placing,
parsing, fresh pages and proving the library, so the rate depends on how long the proofs are. On nine cores, a proof of 270,000 diffs on
2 million gates took 1.16 to 1.37 s before and 1.06 to 1.19 s after. The peak memory rose by up to a sixth.

### Again, with shorter proofs

Now that [proofs are pruned](pruned-proofs.md), the rate says even less about replay. The nine large circuits after 100 s on two threads have 4.3
million steps, and `verify` takes 1.1 to 1.5 s for them, as the machine's load varies: 2.9 to 3.8 million a second. Replay is a sixth of that time, at
about 19 million steps a second. Loading and proving the library, nine times, is about a quarter. Reading the circuits, placing diffs and
fresh pages are about a tenth each. A proof of 5.4 million steps on 2 million gates verifies at 3.7 to 4.4 million a second, with the
release as with this build.

A rule's matcher is now made when a step first names it, which took a tiny proof from 48 to 44 ms and changed nothing that I could measure on the
large one. So the aim of 5 million is still missed. On these proofs even free replay would not meet it, and I left the trusted core as it is.
