# Measurements were reordered, and gates written after them

**Cause.** A result was written in whatever order its graph was walked in. Measurements of different qubits share no wire, so neither the graph nor
`verify` knew their order. PennyLane returns measurements as they are written, and read [0,1,1] for [1,1,0].

**Fix.** The one function that writes results sorts the graph by its input first (`circuit/src/written_order.rs`). The stored input has that order, so
jobs of earlier releases are fetched in it too. Proofs of version 4 [promise the order](../../docs/proof-format.md#the-order-of-measurements), and the checker
tests it by another method than the writer's. A cheaper earlier result in the output folder is written anew, with its proof.

| Option | Why it lost |
|---|---|
| A wire through all measurements | It changes the lowered input, which earlier proofs name, and forbids gains that reverse two measurements. |
| Keep all fences in order | A measurement could then be overtaken while it waited for a reset that only kept its own place. That order is still tried first. |

**Cost.** No gates. Two million gates with 1,000 final measurements, read and written with `--tries 1` on four busy cores: 3.8, 2.9 and 4.1 s, against
3.7, 2.6 and 2.8 s without the measurements. That includes the look for [syndrome extraction](../syndrome-extraction.md).

**Tests.** `regraft/tests/local/measurements.rs`, `regraft/tests/cluster/order.rs`, `check/tests/measurements.rs` and `python/tests/test_order.py`.
