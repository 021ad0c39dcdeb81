# Short runs

**Problem.** Given the wall time of `tzap -O3` on one core, `d82d189` left fewer two-qubit gates on 1 of 35 public circuits. Most of
those runs were over before they had searched: the first pass began after 330 to 380 ms.

| Before the first search, by `perf` | ms |
|---|--:|
| Parsing, proving and printing 8,107 rules | 90 |
| Deriving lemmas and composing 3,000 fusions | 190 |
| Finding which stages are off | 20 |
| The walks' trie, of which planning its match orders is 90 | 145 |

**The roofline.** None of that depends on the circuit. Its outcome is about 11,000 rules, or 4 MB to fill and 22,000 allocations: by estimate 3 ms.
Starting the process and its threads takes about 5 ms more.

## Options

Only the chosen ones were built. The others lost on paper.

| Option | |
|---|---|
| Tune each step | The profile is flat, and the aim is a factor of 11 |
| Commit each library's lemmas as text | Parsing them and the rules alone would take about 30 ms, and they go stale with each new need |
| A cache for all libraries | A fresh container or a read-only home never gains |
| **An image, made by `build.rs` for the built-in libraries and cached for others** | 3.4 MB in the program. A build compiles four crates twice, and makes the images in about 9 s beside the other crates. |

**What is trusted.** A checker proves each rule or lemma of an image when a step first names it, and most proofs name a few hundred. So no image can make a
wrong result pass. It does not replay an image's lemmas: a forged one could give a right result whose proof `verify` refuses. `verify` reads
the listed rules as before. With `--tries`, two circuits gave the same bytes with an image and without, in result and proof.

## Each change by itself

On a busy server with the test profile, mostly single runs.

| Change | Before | After |
|---|---|---|
| The image, with fusions learnt on first use (`ed524e01`, `d39f0d1c`) | `adder_8` was read after 440 ms | After 25 ms, with the first pass at 63 to 90 ms |
| The matcher waits for the first walk (`377205fa`), and needs are found without proving them | That first pass | At 12 to 25 ms, but on a quiet machine with the release profile |
| The cache (`50b64ad3`), for `nam_325_ecc.json` | First pass at 371 to 804 ms with `d82d189` | At 30 to 49 ms. The first use took 1,063 ms. |
| Harvests after a third of what is left (`be80921f`) | `qftadd_512` in 1 s found 17,170 `cx` and delivered none | 37,420 became 20,248 |
| The last diffs get at most 8% of the time as their least (`3cf285b5`) | | 14 ms more in a run of 0.2 s, by arithmetic |
| A device file is lowered once (`ebb01aed`) | Parsed four times | Three times. Not timed. |

The other two readings find its directions and count its gates as written.

## The regression on device circuits

With `--rules auto`, 18 routed circuits [kept up to 26% more](never-worse-than-the-input.md). The log showed why: writing began after 19 s of 30,
and no result took over 0.4 s. One spelt circuit made the whole batch keep back four times as long, on top of three times the reading. But a
device's file is as long as its result, so its reading had counted that already. The factor is now each circuit's own (`30f5b6e6`).

## Where it ended

A quiet machine, the release profile, three alternating runs, every result verified (`benchmarks/short_runs.py`). The later program is `3cf285b5` before a rebase.

| | `d82d189` | Now |
|---|---|---|
| The first pass begins, by the job's clock | 328 to 378 ms | 12 to 25 ms |
| Of 35 circuits, fewer than `tzap -O3` and on time, in its time | 1, 1, 1 | 31, 32, 31 |
| In half of it | 0, 0, 0 | 22, 21, 24 |
| In twice it | 6, 3, 4 | 34, 34, 33 |
| 18 routed circuits on four cores, 8 s | 283,220; 275,151; 274,291 | 279,459; 277,059; 275,935 |
| The same, 30 s | 185,019; 180,013; 178,711 | 180,515; 185,092; 182,651 |

tzap's time includes about 0.2 s of starting, through Python. Only two-qubit gates are compared: in the short runs on large circuits that I looked at, regraft mostly left more gates in all.
Of 315 runs 10 were late, all with under 0.5 s and 8 of them with under 0.15 s.

**Still behind:** `qft_2048`, `qftadd_512` and `multiplier_n400`, and `adder_2048` in one run. The Fourier circuits spend 0.15 s in phase folding, which removes no `cx`,
before fan-outs remove nearly half. Of a 5 s run on the multiplier the stages have 38% of the core, harvests 22% (fusing alone 12%), and the client, steward and replica most of the rest.

**Other circuits.** Thirty public circuits that had no part in this work, once each on the busy server, with the test profile against the release:

| Fewer than tzap and on time, in | Its time | Twice | Four times |
|---|--:|--:|--:|
| `d82d189` | 0 | 6 | 23 |
| `50b64ad3` | 12 | 21 | 23 |

There 14 of 90 runs were late, against 30. **More time still gave a worse result once:** `mcry_table_n9` kept 22,528 `cx` after 0.7 s, 26,326 after 1.4 s and all 26,624 after 2.8 s.
Three more runs of those longer times kept 21,766 to 21,866, and I did not find the cause. One long proof of `multi_controls` on a starved core is my guess.
The routed batch on one of those cores took 6.06 s of 6.

## Half of tzap's time

A later build won on only 10 to 12 circuits in half of tzap's time. **Side by side, most of that is noise: the yardstick moves.** tzap's time on a small circuit is mostly Python's start,
which takes 0.12 to 0.24 s from run to run, and by how many run at once. Half of that lies around regraft's fixed costs, so the count jumps.

| Wins (and tzap's median seconds), in three alternating runs | 32 at once | Eight at once |
|---|---|---|
| `3e887b54`, which had 21 to 24 | 18 (0.21), 9 (0.22), 17 (0.22) | 2 (0.12), 1 (0.12), 20 (0.21) |
| `35a4a57b` | 8 (0.24), 13 (0.22), 10 (0.21) | 13 (0.19), 13 (0.18), 7 (0.17) |
| That with the changes below | 24 (0.23), 22 (0.21), 12 (0.21) | 25 (0.17), 23 (0.13), 25 (0.16) |

Low counts in the left column are mostly late runs: 3 to 12, 11 to 18, and 4 to 16 of 35. `35a4a57b` began its first pass about 3 ms later than `3e887b54`, which may be a real part of that.

| Cost in a run of 0.1 s | Change |
|---|---|
| The last diffs had 10 ms. But a steward waited 20 ms between selections, and an owner 10 ms between looks. `adder_8` saved a fifth of its gates, and delivered next to none. | Both pauses shrink in a very short job. |
| 30 ms were kept for writing. With the reports and the exit, that takes 11 to 17. | At most 15% of the time, and at least 14 ms. The table's build had 12% and 12 ms. |
| The walks' matcher took 38 ms to build from its match orders. | The image holds it compiled, in 0.16 MB more. |

They were measured only together, and the first two have no test of their own. [The final build](against-0.2.0.md#against-tzap) wins on 23 to 27.

**What is left.** Of the 26 ms before the first search, the image takes 6, the stages' rules 6, and reading the memory limits 3. Most of the rest is the start of the process and its threads.
The roofline is about 8. On a large circuit the profile is flat. Reading, three graphs, writing and reading back take half of the core in such a run, and a fifth of the time is kept back and not used.
I left that margin, since a late result is worse than a lost race.

## Wrong guesses

- A profile put a quarter of the start into clearing huge pages. Without them the first pass began later: at 79 to 82 ms, against 63 to 69.
- Stored match orders were to make the matcher cheap. It still takes about 60 ms with the test profile, so it had to become lazy too.
