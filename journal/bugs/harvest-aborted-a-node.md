# A worker's harvest aborted its node

**Found by** a tester of the workers, whose script for [another bug](refused-round-leaked-groups.md) also killed nodes.

**How it showed.** Five nodes under `ulimit -d` 1 GiB searched a million gates in eight regions. Two died in `Fuser::fuse_steps`, one of them asking for 159 MB at once.

**Cause.** A harvest shortens each proof by the library's fusions. That takes some hundred bytes for each step, a proof may have two million, and nothing looked at the node's memory.

**Fix.** For a proof of over 16,384 steps, the worker first borrows 600 bytes a step of the node's spare memory. If it cannot, the proof is published as it is.

**Cost.** On a node that is short of memory such a proof is longer, and so slower to send and check.

**Later.** Making a long proof also takes memory, and [now both are borrowed](../memory-of-proofs.md) in every process.

**Test.** `a_long_proof_is_fused_only_in_memory_that_is_spare` (diff).
