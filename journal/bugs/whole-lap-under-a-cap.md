# Under a cap on memory, a whole first lap gains next to nothing

**Found by** a model tester of [the change that caused it](../whole-first-laps.md).

**Symptom.** A routed circuit of two million gates on a grid of 8 by 8 has two threads on one core, under a `ulimit -v` of 1,700 MiB. After 150 s it has lost 4.4% of its two-qubit gates, and 40.1% before that change. There is no warning. With 12,000 MiB it gains steadily.

**Cause,** by reading. `WorkerPool::max_gates` admits a tile that takes all spare memory. A lap then clones the tile, so no memory is left for its regions' proofs, and they are dropped. The lap goes over the whole circuit for nothing, and counts as done.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** None.
