# Long angles let a short proof take gigabytes, or days

**Found by** a tester of proofs.

**How it showed.** A proof of 60 KB aborted `verify` on eight threads under 3 GiB. One of 17 KB took 55 ms for each of two million steps.

**Cause.** Each thread unpacked a block and built 780 MiB of angles for a rewrite's sides, uncounted. The cache of rewrites that are ready to place counted gates, and no angles.
Nothing counted time. A layout's inner proof got the allowance of its unpacked size, so padding that packed to nothing bought it 64 GiB.

**Fix.** `proof/allowance.rs` has the limits. Angles are counted while sides and a layout's circuits are decoded. Blocks with a column of over 4 MiB take turns, and the cache counts angles.
Steps, sides, placements and phases draw on one budget of work, which follows the packed proof, the input's gates and the input's angles.

The proof of 17 KB is now refused in 8 s on a loaded machine. All of 44 honest proofs with many symbols, long sums, fractions or tiny decimals stay valid, half of them by `a729cc34`.

**Not chosen.**

- A deadline: the verdict would depend on the machine.
- A budget for each rewrite: a block repeats a rewrite at no cost.
- A budget that ignores the input's angles: an honest proof that moves one long angle past many gates does the same work as the crafted one.

**Cost.** The first 4 MiB of such a column are unpacked twice. The writer's blocks are of about 3 MiB. On a loaded machine, checking 256,000 steps took 0.28 s of CPU for 0.23 s, and a sum of 5,000 symbols 1.29 s for 1.15 s.

**Open.** An input with long angles, or very many symbols, lifted the limit to hours, [until that was capped](long-angles-lifted-the-limit.md). The budget does not cover the steps of lemmas, the last sum of phases, or a rewrite that a client with a key
saves to a replica. `--from` decodes a proof's copy of the input without counting its angles.

**Tests.** `crates/check/tests/check/proofs/allowance.rs`, and `only_a_large_block_keeps_other_large_ones_waiting`. No test covers the cache, or the work of a spelling.
