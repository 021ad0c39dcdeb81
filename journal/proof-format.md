# The proof file

**Problem.** At most 500 bytes for each cx removed, written in a second or two at the deadline, and
checked at 5 million steps a second a core. The prototype's estimate was 400 steps for each cx, which
leaves about 10 bits for a step if nothing is reused.

All timings are from a shared 32-core machine with a load of 20 to 110.

## A diff is a step one level up

In the store a diff lists every gate and placeholder that it consumes, by 16-byte parent IDs, because it
must be checked from its parents alone. A proof is different: its diffs are applied in order to one
graph. A rewrite's `before` is connected, so one anchor gate settles the whole match, exactly as for a
rule. So a diff is two numbers, placeholders and IDs vanish from the file, and one `Replay` type checks
both levels. Overlap needs no check of its own, since a consumed gate cannot be matched. Nor do
cycles, since the result must equal a list of gates.

| A diff as | Bytes a diff, `history` example (3 million diffs of 9 gates on average) |
|---|---:|
| The ledger's entry: ID, boundary, consumed gates | 69 |
| Rewrite number and anchor, through zstd | 3.8 |

In real proofs a diff takes 0.6 bytes (`multiplier_n400`) to 1.6 (`gf2^32_mult`), since placements of
one rewrite come in runs at regular distances.

## Steps

Version 1 (170167a) split a rule's number into two byte columns and wrote each anchor as a difference
from the last. I guessed that consecutive steps would have close anchors. They do not: the annealer
picks gates at random all over its window. What is skewed is a gate's *age*, since a gate that was just
made is likely to be rewritten again. Bits a step, from proofs of 40 s on one core, recoded offline:

| Coding | hwb8 | gf2^32_mult | hwb10 |
|---|---:|---:|---:|
| Rule: low byte and high byte (version 1) | 8.08 | 6.84 | 7.70 |
| Rule: varint | 6.92 | 5.55 | 6.70 |
| Rule: varint of its rank by use (version 2) | 6.04 | 4.54 | 5.92 |
| Rule: order-0 entropy | 5.98 | 4.27 | 5.78 |
| Anchor: difference from the last (version 1) | 8.25 | 7.92 | 7.57 |
| Anchor: age (version 2) | 6.64 | 6.45 | 6.22 |
| Anchor: order-0 entropy of the age | 6.32 | 6.21 | 5.89 |

Splitting the bytes was my second wrong guess: it throws away the link between the halves and is worse
than a plain varint. Version 2 (7be6d1d) is 22 to 26% smaller in these columns, and within 6% of what
an order-0 arithmetic coder could give. Zstandard at level 19 in place of 3 saved 5 to 10% of a whole
proof, which is not worth time at the deadline.

**Not built:** coding a rule as a choice among those that match at its anchor. It might halve the rule
column, but the checker would need a trie of all rules, and the writer would have to replay every step.
The results are far enough inside the target:

| Circuit, 40 s on one core | cx removed | Proof bytes | Steps | Bytes for each cx |
|---|---:|---:|---:|---:|
| multiplier_n400 | 113,341 | 448,069 | 172,990 | 4 |
| qftadd_512 | 10,090 | 288,649 | 122,457 | 29 |
| hwb10 | 15,213 | 592,549 | 211,703 | 39 |
| hwb8 | 2,976 | 196,391 | 68,391 | 66 |
| gf2^32_mult | 1,039 | 179,284 | 85,747 | 173 |

The ratio grows with search time on a circuit whose gains have run dry; `gf2^32_mult` is the one to watch.

## Speed

`cargo run --release -p regraft-check --example steps` replays annealed rewrites at 13 million steps a
second on one core, and 11 million when they are short. Rewrites are checked on all cores. Diffs are
placed on one: a real proof of 416,000 diffs and 735,000 steps on 2 million gates verifies in 1.9 s on
one core and 1.4 s on eight. Placing the diffs, mostly cache misses, is about 40% of that time, reading the
two circuits about a quarter, and the steps a few percent. Writing 3 million diffs takes 1.7 s on one core.

## Small files that unpack to large ones

Capping each column was not enough. A small valid file can spell a million diffs that each add
1,000 gates. `verify` now allows memory in proportion to the sizes of the proof and the input.
