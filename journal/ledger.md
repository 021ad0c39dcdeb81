# The ledger and the check of selections

**Problem.** Every replica and the client check every diff and selection. A circuit of 2 million gates
may get 3 million diffs, and the process must stay far below 2 GiB.

Figures are from `cargo run --release -p regraft-check --example history`, on one core of a shared,
busy machine. It places diffs at random over the whole circuit, so nearly every look-up misses the cache.

## What is stored

| Option | For a diff of 9 gates | |
|---|---|---|
| Plain hash maps | about 340 bytes | measured in the prototype |
| Flat 32-bit words | about 170 bytes | the first plan; computed, not built |
| Varints, parents by distance back | 69 bytes with its ID | built |

Edges are not stored for each gate. A diff keeps two for each of its wires, and an inner edge is named by
the port that it leaves, so the rewrite gives the rest. Entries are opaque bytes, which left the
disk-backed shelf with nothing to know about diffs.

Rewrites were the hidden cost. Decoded, 40 gates a side take 2.5 kB before any step, and a circuit that
does not repeat can have hundreds of thousands. A cache of decoded rewrites would need a size that suits
both one circuit and a client with 300. So a rewrite lies on the shelf as 12-byte records that are read in place,
with operations numbered in a table, followed by its encoded form.

`add_diff` takes 1.4 µs on a small history and 3.4 to 4.9 µs on one of 1 to 3 million diffs. The aim was 1 to
2 µs; the rest is cache misses in finding each parent by ID. The whole example, with a verification
of its own, peaks at 890 MB.

## Cycles

The first `Chosen` (ff4729e) swept the whole graph after each selection. That is the easiest thing to
audit, and I guessed 20 ms for 2 million gates. It took 58 ms on the fresh circuit, and more once
reused slots had scattered the gates. Late in a job selections are small and frequent, and five
replicas and the client each pay.

The second (30a0e47) keeps a label on each gate that rises along every edge. New gates get labels
between their neighbours', and an edge that does not rise pushes its head up. If that has not settled
within a quarter of a sweep's work, a sweep decides and relabels. A cycle can never settle, so there is no
cycle search to get wrong: the only thing trusted is that an empty work list means every edge rises.

| Selection | Always sweep | Labels |
|---|---:|---:|
| 10 diffs, 2 million gates | 58 ms | 0.03 ms |
| 1 diff, 200 gates | 19 µs | 0.9 µs |
| 25,000 diffs, 2 million gates | 232 ms | 176 ms |

The example's diffs keep their gates' order, which flatters labels. In real 40 s runs on six threads the
sweep was still needed for 21 of 79 selections of a generated 2-million-gate circuit (105 ms
each) and 14 of 313 of `hwb12`. The others took 0.4 ms and 3 µs on average.
`diff-pipeline.md` tells how the repair came to work from both ends of an edge, which ended those sweeps.

## Is it sound?

The tests build random histories in a naive model with no care for convexity, and require that a set is
accepted exactly when the model finds no cycle. Over a hundred of the accepted sets had passed through
a cyclic state, and the simulator agrees with each, global phase included. The phase that `verify` prints
also matched Qiskit's matrices to 2e-15 on 20 random circuits of 20 gate types, under both built-in libraries.

I then planted 17 faults in the checker, one at a time. Five survived: one gate matching two of a rule, a
gate with the wrong number of wires (twice), equal labels along an edge, and a stale entry in the cache of
rewrites, which no test proof was long enough to reach. Each has a test now (b62fef9). Random tests
missed them because they only ever made well-formed, small inputs.

## Fuzzing

`fuzz/run` ran each of 12 targets for a minute, and the readers of OpenQASM, angles and rules and the
store's requests for 7 to 20 minutes more: about 50 million inputs, with checks of round trips and
against the simulator. It found nothing. It does not reach the store's log, the node's framing or the
catalogue's records. The memory fault in `verify` (see `proof-format.md`) was found by reading.
