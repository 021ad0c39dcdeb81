# Sprints: when not even the quick stages can finish

**Problem.** In the time that `tzap -O3` takes on one core, four of nine large public circuits kept as many `cx` or more, and `multiplier_n400` needed 3.5 times that time. The aim was to be ahead on all nine.
**That is missed.**

Such a run has two to four tries for each gate. But [each stage](stage-budgets.md) had two on trust, and earned more by removing one-qubit gates. On `qftadd_512`, phase folding took 3.7 for no `cx`, and the fans
that halve the count never ran. On the multiplier, the far pass of phase folding took 54 tries for each `cx`, ahead of a stage that needs 10.

## The design

A pass with under nine tries for each gate is a *sprint*. In it, phase folding, fans and tours have an eighth of a try for each gate on trust. They earn 30 for each `cx`, and 4 for each gate of any kind.
So their first gates are a sample, and a later pass does what they leave. Stages that only prepare for others keep their allowances.

The search alone, with a budget of tries, which repeats exactly. The last six had no part in the first design, and `shor_n18` then changed it.

| `cx` left | Tries a gate | Before | In a sprint |
|---|--:|--:|--:|
| `multiplier_n400` | 3; 5; 7 | 159,384; 140,740; 122,488 | 159,384; 111,696; 85,824 |
| `qftadd_512` | 2; 4 | 37,420; 37,420 | 25,100; 20,248 |
| `qft_2048` | 2; 4 | 48,996; 35,369 | 30,342; 26,547 |
| `hwb12` | 5 | 119,742 | 119,428 |
| `adder_2048`; `gf2^128_mult` | 3 | 45,207; 52,739 | The same |
| `qpe_n80` | 3 | 6,437 | 3,437 |
| `shor_rsa_n34` | 2; 4; 8 | 185,178; 181,118; 157,051 | 182,021; 173,480; 152,256 |
| `shor_n18` | 2; 4; 8 | 8,170; 6,631; 6,199 | **8,594**; 6,631; 6,199 |
| `bwt_n21` | 6 | 93,542 | 93,443 |
| `ae_integral_n12` | 5 | 22,177 | **22,190** |
| Four others | 2 to 8 | | The same |

Whole runs with release builds, one core each, in three alternating runs (`benchmarks/short_runs.py`). tzap's own time differed by up to 70% between them.

| Of nine, fewer than tzap and on time, in | Its time | 1.5 times | Twice | Three times |
|---|--:|--:|--:|--:|
| Before | 4, 5, 5 | 4, 7, 6 | 7, 7, 7 | 8, 9, 8 |
| With sprints | 6, 5, 7 | 7, 8, 8 | 7, 7, 7 | 8, 9, 9 |

The two Fourier circuits now win in tzap's time in two runs of three, where they never did. `adder_2048` still needs 1.5 to 3 times that time, and **the multiplier about three, as before.** `qftadd_512` was late in two runs of twelve, against three.

## What failed

| Tried | Result |
|---|---|
| Only `cx` earn, and the gates at the start decide what is a sprint | `shor_n18` kept 14 to 18% more. Nine tenths of its gates are on one qubit, and it has time to spare once they have merged. |
| The gates of the moment decide | The multiplier left its sprint halfway, and kept 123,600 at seven tries against 116,420 at five. |
| A sprint up to twelve tries | At ten the multiplier kept 85,455, against 74,058 with none. |
| No Toffoli pairs in a sprint | At three tries the multiplier kept 127,446, not 159,384. But the adder kept 8% more, and `hwb12` and `hwb10` 6 to 13%. I found no cheap sign of which it will be. |

## What is left

The profile is flat. In a 3 s run on the multiplier no function has 4%, and the search has 64% of the core. Removing 90,000 `cx` takes about 4.5 tries a gate, or 1.5 s with harvests, and reading, checking and
writing take about 1 s, where tzap needs 2 s for all. So that aim needs fewer diffs for a repeated shape, and no change of order will reach it. A run also still returns 10 to 30% early.
