# Bodies

A block was one fence. Qualtran's `SelectHubbard(6,6)` in a loop of four turns kept all its 11,584 executed two-qubit gates, and the summary said "0 -> 0".

## The design

A block's gates stand in the one graph, between two fences on all the statement's wires. A rewrite is connected and matches no fence, so none can cross them. The search, the store, regions, pieces, carrying
and the proof's format needed no change. A new `Era` reads a file as before, so earlier proofs verify, and `--from` pairs the gates outside the blocks as it does after any edit.

| Option | Why not |
|---|---|
| Each body as a circuit with its own proof | A second level of jobs, owners and reports. Syndrome extraction that spans a body's edge would not be seen. |
| Each body on wires of its own | Every map would need a copy of its pairs for each body. Only subroutines have that, since each call puts them elsewhere. |
| Edges on every qubit | No gate could pass a small `if` on other qubits, which would lose gain that earlier releases had. |
| Every block a body | `if (c) cz a,b;` would be lowered to three gates for nothing, and the lowering of most files with conditions would change. |
| `id` on a qubit whose gates have all gone, to keep the edges' width | A device runs `id`, in every turn. It also does not say that the block is still a body. A comment does both, and can only widen a fence. |

With 2 million tries, one run each:

| The same 2,896 two-qubit gates | Left |
|---|--:|
| As a file of their own | 1,449 |
| In a `for` loop | 1,452 |
| In a subroutine that a loop calls | 1,454 |

## What had to be guarded

- **Jumps.** A gate may not pass a `break` on other qubits, so a jump is on all the wires of the outermost statement.
- **Hidden names.** After `int q;` in a block, no gate on `q` can be written. Sealing the rest of the block is not stable, since a result has its inputs and registers at the top. So such a file is read again with no bodies.
- **Two parameters, one qubit.** The specification forbids it, and some readers run it. A subroutine is a body only if every call is known to pass distinct qubits.
- **The order of lines.** Any order of the graph may put other gates between two edges. The writer moves them before the statement, or after it once the statement has measured.
- **Syndromes.** A qubit that a loop measures is reused only in the next turn, so the finder sees such a loop twice.
- **Layouts.** A swap in a body would happen on some runs only. A file that is placed is read with no bodies. Routing inside a body, with swaps that are undone at its end, is not built.

## Qiskit

The pass could send its blocks as bodies, but a proof has one phase for all of them, and the pass promises each block's matrix. So the blocks go as a second batch of files.

Exact rules cannot do what numerical synthesis of a pair's gates does: `rxx`, `ryy` and `rzz` on one pair are three `cz`. So the plugin also runs the stage that it replaces, and starts again from that result if it is better.
Always starting there would turn exact angles into floats, which no longer cancel. The stage rounds angles below about 10⁻⁵ and cancels a code's flags, so where it may do either the plugin keeps its own result and warns.
