# Long angles in the input lifted the limit on work to hours

What [the limit on work](long-angles-in-a-short-proof.md) had left open.

**Cause.** Each byte of the proof and each gate of the input paid for 16 sums of all the input's angles. That is a product with no bound, and it could be spent on any angle.

**Fix.** Those sums add at most 2³⁶, about a minute. A rewrite with a symbol or a formula that the input lacks gets none of that. No step makes a new one, so no honest proof has such a rewrite.

**Not chosen.** The cap alone. It must allow a proof that moves the input's own long angle 1,000 times, and would then allow the same on any other angle. The test of symbols alone bounds nothing, since
a crafted proof can use the input's.

**Cost.** The input's symbols are hashed once, and each rewrite's. An honest proof with over a minute of arithmetic on long angles, beyond what its size pays for, is refused. These proofs of 0.3.0 are far from that:

| Input | Proof | Processor time of `verify` |
|---|--:|--:|
| 9,000 symbols that merge into one angle | 73 KB | 0.21 s |
| The same with formulas and `x` between them | 99 KB | 0.38 s |
| Two sums of 3,000 formulas, 4,000 gates apart | 54 KB | 0.16 s |
| 40,000 random gates on 8,000 symbols | 2.2 MB | 0.84 s |
| 3,000 fractions of π with different denominators | 55 KB | 0.14 s |

**Tests.** `long_angles_in_the_input_lift_the_limit_on_work_only_for_their_own_symbols`, `no_angles_of_an_input_add_more_than_their_cap`.
