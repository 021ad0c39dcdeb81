# What the fixes cost together

`a729cc34` and `ddba56fd` ran alternately, three times each, on an otherwise idle machine with 32 AMD EPYC cores. The later one has the scrub of the device, the roll call for spares, the record of final
results, and extraction that does not depend on the order of arrival. No fix was measured by itself.

| | `a729cc34` | `ddba56fd` |
|---|---|---|
| Slowest 1% of saves at `--rate 50500`, in ms | 17.9, 11.9, 11.8 | 12.6, 12.3, 12.3 |
| Diffs a second at `--rate 0` | 341,221, 307,571, 338,233 | 300,876, 314,662, 313,325 |
| Two-qubit gates left of 466,488 | 230,376, 231,419, 230,333 | 230,704, 230,586, 230,448 |

The store's highest rate is 7% lower at the median, though the ranges overlap. The other two differ by less than the runs do. No result was stale.

The first two rows are from `crates/node/examples/scale/local.sh none blow-up --rate RATE --time 15s`. The third is `optimize --time 30s` of `generate --circuits 20 --gates 1M --seed 4711`,
on `cluster up --nodes 8 --threads 3`.

## With the later fixes

`457966b3` also needs the catalogue and each spare for a fresh read, and limits a proof's work. The method is the same, with `--seed 9104`.

| | `a729cc34` | `457966b3` |
|---|---|---|
| Slowest 1% of saves, in ms | 18.2, 12.9, 13.3 | 13.2, 12.7, 13.3 |
| Diffs a second | 290,221, 322,421, 295,710 | 292,589, 295,847, 303,880 |
| Two-qubit gates left of 478,235 | 232,039, 232,305, 230,878 | 232,481, 231,315, 232,402 |
| User time of `verify` for such a batch, in s | 6.4, 5.8, 6.6 | 6.6, 7.1, 6.9 |

The store's medians are equal, so the 7% above did not repeat. At the median, 0.16% more gates are left, and the ranges overlap. Checking takes 7% longer, for proofs that were 6% larger.
