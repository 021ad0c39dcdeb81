# A proof of 510 bytes took gigabytes

**Found by** a tester of proofs.

**How it showed.** `verify` aborted under a 3 GiB cap on one rewrite whose two million steps each made 31 gates, or each copied an angle of
2,000 terms. Replicas replay `store save` rewrites with the same code. A column of lemmas could also take hours to prove true.

**Cause.** The limit was looked at only between rewrites, and no count included the memory of angles.

**Fix.** A replay counts its angles. `Checker::run`, which `verify`, clients and replicas share, refuses a rewrite that adds over 256 MiB to its first side.
Only one replay of a process at a time may add over 16 MiB, so the total does not follow the threads and the verdict does not depend on timing.
Proving an appendix of lemmas has a budget of 2²⁸ terms, 150 times what the stored lemmas take.

**Cost.** A comparison for each step, and a word for each angle that is no multiple of 2π/2⁶⁴.

**Later.** Time got a limit too: see [long-angles-in-a-short-proof.md](long-angles-in-a-short-proof.md).

**Tests.** `crates/check/tests/check/limits.rs`.
