# The runs of `e74ece1`

The performance page and the figures of routing as they stood at 0.2.0. The current figures are in [performance](../docs/performance.md).

Counts are of two-qubit gates, and times are those of the whole command: reading, searching, checking and writing. Options are the
defaults, and a figure is one run, unless more is said. *The release* is `b029919`, or 0.1.0. Unless a build is named, the other figures are from
`e74ece1` or a build shortly before it; the [journal](README.md) names their commits, and keeps [earlier runs](past-runs.md).

| Hardware | |
|---|---|
| **The server** | 32 cores of an AMD EPYC, 128 GiB. Runs that went side by side shared the caches. *Busy* means that other work shared the cores too. |
| **Machines** | One-core virtual machines, AMD EPYC, 4 GiB, with round trips of 2 ms or more through tunnels that use their own cores. Their speeds differ by up to a factor of two. The client has eight cores. |

**What was tuned on.** The search was developed with the public circuits below in view, and with every family of `regraft generate`.
The batch of seed 2027 has new circuits of those families. The [held-out circuits](#circuits-that-were-not-tuned-on) are the best guide to what it has not seen.

## The night

```sh
regraft generate --night --out night
regraft rules import nam_325_ecc.json --out nam.rules
regraft optimize night --cluster cluster.toml --rules nam.rules --time 20m --out out
```

300 circuits, 30 million gates, on **400** machines, with a library [imported from Quartz](../docs/rules.md#importing-from-quartz). After four and a half minutes
two replicas of the largest circuit lost power, and one of them its disk. A third then ran for only 10 ms in every 500 until the end.
After seven minutes 40 machines were cut off for a minute.

| | Input | Left | Cut |
|---|--:|--:|--:|
| 250 unrouted circuits | 10,851,390 | 5,519,198 | 49.1% |
| 50 routed circuits, kept on their pairs | 3,797,342 | 1,108,891 | 70.8% |
| All | 14,648,732 | **6,628,089** | **54.8%** |
| All, after one minute | | 7,421,438 | 49.3% |
| All, after five | | 6,808,260 | 53.5% |

| | |
|---|---|
| Wall time | 19 min 46 s, with exit code 0 and no stale result |
| `verify` | All 300 are valid, the routed ones with `--coupling input`, in 35 s. The proofs take 1.55 GiB. |
| The largest circuit's 290,512 diffs that were saved half a minute before the faults | Both restarted replicas have them all |
| Its best | 471 reads, none stale and none worse than the last |
| Peak memory | Nodes, after 17 minutes: a median of 625 MiB, and 1,328 at most. The client: 6,170 MiB. |
| Time spent searching | 91% |
| Saved gain redone or undone | 3.4%, most of it on three Fourier circuits. Two circuits moved to new groups. |

### Against the release

`regraft generate --circuits 30 --gates 3M --seed 2027` is a tenth of that size. Each build had 40 machines for 20 minutes, with no faults.
The release ran its four routed circuits as a second job at the same time, with `--coupling input`.

| Left, of 1,407,110 | The release, built-in library | Now, imported library | Fewer |
|---|--:|--:|--:|
| Unrouted | 602,185 | 590,320 | 2.0% |
| Routed | 183,531 | 76,564 | 58.3% |
| All | 785,716 | **666,884** | **15.1%** |
| Proofs | 577 MiB | 160 MiB | |

So most of the difference is in routed circuits.

## Circuits that were not tuned on

33 circuits of 2,000 to 191,000 gates from MQT Bench, Qiskit, Qualtran and PennyLane, with 211,456 two-qubit gates. Each had `--threads 1` and a `--time` by its
size, from 1 to 900 s. Both builds ran side by side on eight-core machines, and every result verifies.

| Left | The release | Now |
|---|--:|--:|
| At 15 ms for each gate | 104,139 | **85,353** |
| At 1 ms for each gate | 107,474 | 87,253 |

Five circuits give 93% of the difference at 15 ms: two table look-ups, a weighted sum that is undone, a phase estimation and a multiplier.
The median circuit ends 1.3% lower, and four end higher, by up to 2.9%.

## Public circuits

```sh
python benchmarks/one_core.py --regraft PROGRAM --out DIR --jobs 31 --set LABEL SECONDS FILE...
```

runs `regraft optimize FILE --time TIME --threads 1` for each file on a core of its own, and verifies each result. The server, three alternating runs.
*Change* compares the medians, and an asterisk marks a stale result.

| Left | Time | The release | Now | Change |
|---|--:|---|---|--:|
| Eight programs that compute, use and uncompute | 30 s | 55,905; 55,768; 55,693 | 33,530; 33,354; 33,551 | -39.9% |
| 38 circuits from public generators and suites | 60 s | 514,843; 512,695; 508,577 | 459,768; 459,241; 457,799 | -10.4% |
| The 34 of them that are not kept on their own pairs | 60 s | 492,818; 490,671; 486,537 | 431,195; 430,669; 429,218 | -12.2% |
| Four QAOA circuits on sparse graphs | 30 s | 10,374; 10,339; 10,361 | 9,985; 9,965; 9,974 | -3.7% |
| The 26 arithmetic circuits of Nam et al. | 10 s | 2,638; 2,650; 2,638 | 2,567; 2,565; 2,573 | -2.7% |
| The [nine large circuits](#against-other-optimisers) | 30 s | 294,765; 293,078; 293,386 | 289,568; 289,333; 290,303 | -1.3% |
| | 6 s | 314,139; 327,929; 307,704 | 465,007; 443,136; 448,862 | +42.9% |
| | 3 s | 525,749; 460,035\*; 491,497\* | 587,327; 571,970\*; 590,446 | +19.5% |
| `regraft generate --gates 2M` | 20 s | 615,361; 570,830\*; 594,213\* | 568,645; 578,177; 598,544\* | Level |

[Routing](#routed-circuits) has 18 routed circuits from the same runs, and generated ones of up to 2 million gates.
The [journal](public-circuits.md) has every circuit's counts. Its `surface_d11` is left out here, since a code [keeps all its gates](../docs/order.md#syndrome-extraction).
These are worse than the release's:

- **A large circuit in a few seconds.** After 6 s `adder_2048` and `multiplier_n400` keep more than twice as many gates, and `hwb12` 11% more.
  After 17 s the medians of the first two are within 1%.
- **Circuits that [look routed](../docs/devices.md).** Four of the 38 are unrouted but kept on their own pairs. `su2_n100` loses nothing
  either way. `dtc_n100`, `h6_lowrank_n12` and `heisenberg_n225` keep 25,572 to 25,581, against the release's 19,024 to 19,040.
  With `--coupling all` they keep 18,538 to 18,620.
- `qftmult_n32` keeps 4% more, `multiplier_n400` 3% more in 30 s, and `zzmap_n50` 0.2% more.
- With their one-qubit gates, the nine large circuits keep 2% more gates in 30 s.

## Against other optimisers

```sh
pip install matplotlib qiskit tzap
python benchmarks/compare.py FOLDER --out compared --jobs 9 --seconds 3 6 60
python benchmarks/short_runs.py CIRCUIT...   # in the time that tzap -O3 takes
```

runs each tool on one core, and counts a regraft result only if `verify` accepts it. tzap's first use of `-Osuper` can take minutes.

The server, Qiskit 2.6.3 and tzap 0.8.0. The counts and times of `-Osuper` are from an earlier run on the busy server. regraft's
figure is the median of three runs of `one_core.py`.

| Left, and the mean cut | Input | Qiskit, level 3 | tzap `-O3` | tzap `-Osuper` | Best published, in an hour | regraft |
|---|--:|--:|--:|--:|--:|--:|
| Nine circuits of 18,000 to 514,000 gates from Quartz, Feynman and QASMBench, in `-Osuper`'s time of 14 to 33 s | 719,234 | 692,399 (1.7%) | 549,749 (15.7%) | 534,490 (17.4%) | | **290,341** (56.9%) |
| The 26 of Nam et al., 10 s each | 4,612 | 4,511 (2.3%) | 4,053 (18.6%) | 3,966 (20.2%) | 3,554 (29.2%) | **2,567** (43.5%) |

`tzap -O3` takes at most 3.3 s on the nine. Given its time, regraft leaves fewer two-qubit gates on [all of the 26 and most of the nine](short-runs.md).

The rest of this section was measured for the release, and not again.
In it, regraft had 20 s. `--pytket` adds pytket 2.18.5, which took 0.3 to 78 s; its swaps are written out. Terms come from OpenFermion and
PySCF or are drawn at random, and the last four are random gates. Only the two QAOA circuits were not tuned on.

| Circuit, qubits | Input | Qiskit, level 3 | tzap `-O3` | pytket `GreedyPauliSimp` | regraft |
|---|--:|--:|--:|--:|--:|
| UCCSD, 24 | 172,512 | 164,861 | 171,291 | 12,707 | **9,681** |
| H₁₀, 20 | 125,988 | 99,810 | 98,471 | 23,583 | **13,437** |
| N₂, 20 | 37,908 | 31,208 | 30,783 | 8,835 | **4,895** |
| Hubbard, 50 | 19,700 | 18,891 | 19,673 | 14,924 | **4,400** |
| QAOA of order 3 to 5, 16 | 18,810 | 18,426 | 10,200 | 6,427 | **4,712** |
| QAOA of order 2 and 3, 40 | 13,884 | 13,824 | 13,747 | 8,454 | **7,253** |
| cx alone, 64 | 12,000 | 11,810 | 2,006 | 1,245 | **967** |
| Clifford, 24 | 4,801 | 4,685 | 4,686 | 283 | **181** |
| Clifford and T, 24 | 12,116 | 11,793 | 11,798 | **2,322** | 4,832 |
| Clifford, 40 | 8,025 | 7,902 | 7,917 | **724** | 5,709 |

Dense Clifford circuits on more than about 48 qubits lose only a few percent, where pytket removes most. From a quantum volume circuit
regraft removes nothing, and Qiskit 3%.

## Rule libraries

```sh
python benchmarks/libraries.py --rules rz-sx-x-cz --rules rz-sx-x-ecr --disturbed 1 \
    --ecc nam_325_ecc.json --ecc Nam_4_4_complete_ECC_set.json --time 30s CIRCUIT...
```

The share of the default library's gain, on 48 public circuits with `--coupling all`, 30 s each on one core of the server. Every result verifies.

| Library | Share |
|---|---:|
| `nam_325_ecc.json`, imported | 100.1% |
| `Nam_4_4`, imported | 101.3% |
| `rz-sx-x-cz` | 99.6% |
| `rz-sx-x-ecr` | 100.1% |
| The default, shuffled, with gates exchanged, less a tenth | 101.1% |

## One huge circuit

```sh
regraft generate --gates 2M --out big.qasm      # or with --shape non-repeating
regraft optimize big.qasm --cluster cluster.toml --time 100s --out out
```

One worker on each machine, started with an empty disk. Every result verifies, and none is stale.
Less than 0.1% of the saved gain was redone or undone.

| Machines | Left at 10 s | 15 s | 20 s | 30 s | 60 s | 90 s | The end | Time spent searching |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| **Default**, 897,015 | | | | | | | | |
| 25 | 560,425 | 507,730 | 496,234 | 486,060 | 477,492 | 474,531 | 473,924 | 76% |
| 100 | 538,982 | 501,356 | 488,715 | 480,333 | 474,453 | 471,901 | 471,206 | 83% |
| 400 | 498,918 | 485,191 | 480,263 | 475,122 | 470,589 | 468,429 | 467,565 | 85% |
| **Non-repeating**, 870,331 | | | | | | | | |
| 25 | 685,884 | 656,211 | 629,217 | 598,387 | 570,956 | 561,582 | 559,132 | 73% |
| 100 | 680,959 | 624,554 | 591,682 | 570,795 | 555,635 | 548,840 | 547,367 | 80% |
| 400 | 598,275 | 575,143 | 564,485 | 553,247 | 544,037 | 539,878 | 538,575 | 86% |

From about `--time 140s` the first pass is [not cut](../crates/roles/README.md#owners-and-regions). It then takes up to a minute, and the result is lower:

| Circuit | Machines | `--time` | Left |
|---|--:|--:|--:|
| Default | 25 | 220 s | 459,604 |
| Default | 400 | 145 s | 457,722, with 4.9% redone or undone, and 44% of the time spent searching |
| Non-repeating | 25 | 16 min | 538,977 |

Two sizes were measured only before a crowd shared the first pass; the [journal](thousand-machines.md) has those runs.

- **998 machines gained little over 400.** They were behind for the first 30 to 50 s, and redid or undid 9 to 12% of their gain. With as few gates for each worker, 400 machines now waste 1.2%.
- **20 million gates** lost 47.2% in five minutes on 400 machines, where 2 million lost 47.8% on 40. No node passed 1,084 MiB, and the client took 5,242 MiB.

## Many small circuits

`python benchmarks/tiny_circuits.py DIR --count N` writes circuits of 20 gates.

| Job | Result |
|---|---|
| 3,000, `--time 30s --threads 4`, three runs on the busy server | All gain, in 28.0, 28.5 and 27.9 s and under 650 MiB. With the release 1,033 gain, in 6,376 MiB. |
| 30,000 on six machines, `--time 500s` | All gain, and none is stale. The client takes 1.5 GiB. |
| The same with `--time 90s` | Too short: it ends on time, but only 3,462 gain. |
| Six nodes on the busy server, after five batches of `generate --circuits 200 --gates 1M` | 1.1 to 1.3 GiB each. Seven minutes later five are 136 to 164 MiB above their idle size, and one 271. |

## Slow machines

Two of eight nodes are slow, or else dead, on four cores of the busy server. `python benchmarks/slow_nodes.py FILES --seconds 10` lets them run for 10 ms in every 500.

| Gates removed from | Slow | Dead |
|---|---|--:|
| `generate --gates 100k`, whose first two replicas they hold | 21,393; 22,161; 21,772 | 21,902 |
| `generate --gates 200k --circuits 6` | 40,500; 41,495; 41,550 | 41,956 |

`python -m benchmarks.slow_links FILES` gives them links of 50 kB/s, in five jobs of 12 s. No result is stale.

| Share of the gain with them dead: the mean, and the worst | 100,000 gates | Six circuits |
|---|--:|--:|
| Slow from the start | 100.2%, 93.9% | 98.1%, 96.8% |
| Slow after a second, on the largest circuit's first two replicas | 96.0%, 93.3% | 97.2%, 90.7% |

## The store

```sh
cargo run --release -p regraft-node --example scale -- blow-up --rate RATE --cluster FILE
```

Five nodes on the server take valid diffs from 400 connections. Three alternating rounds, of which the second had a contended host:

| | The release | Now |
|---|---|---|
| Slowest 1% of saves, at `--rate 50500` | 16.8 to 28.4 ms | 11.9, 21.2 and 13.3 ms |
| Diffs a second, at `--rate 0` | 227,000 to 326,000 | 334,000, 264,000 and 295,000 |

Long runs with faults on separate machines were [measured for the release](past-runs.md#the-store), and not again.

## Parts

| Work | Cost | Command |
|---|---|---|
| Reading 2 million gates; writing them, on four busy cores | 0.2 to 0.3 s; 0.09 s | `cargo run --release -p regraft-circuit --example read_write FILE` |
| Loading a library and deriving its lemmas, which a job does only on its first use of a file | 0.2 to 0.3 s; 0.65 s for `rz-sx-x-cz`; up to 0.9 s for one that lacks rules | `regraft rules check` |
| Steps that `verify` replays for each `cx` removed, on slices of 2,000 gates from public circuits | 77, against the release's 186 | `benchmarks/libraries.py --old OLD --slice 2000 --time 30s CIRCUIT...` |
| Writing the best as a local run goes | 1.0% of its cores | `regraft optimize big.qasm --time 120s --threads 4 --out out` |
| Converting 500,000 gates for a Python pass, as measured for the release | Qiskit 1.7 s, or 3.1 s if every angle is a distinct decimal; pytket 27 s | `python python/benchmarks/pass_overhead.py` |

`python benchmarks/timelines.py LABEL=out/report.json ... --out plot.svg` draws the count against time of any runs.

## What the fixes of 0.2.0 cost

`regraft generate --circuits 20 --gates 1M` has 484,861 two-qubit gates. It was optimised with `--time 15s` on 32 AMD EPYC cores with nothing else
running, by the two builds in turn. So was `regraft generate --gates 2M`, which has 897,015, with `--time 60s --regions 6`. These are the gates left in each of three runs.

| | `e74ece1` | `5864ae0` |
|---|---|---|
| In one process | 229,415; 229,340; 230,555 | 228,469; 229,425; 227,966 |
| On `cluster up --nodes 8` | 231,513; 230,300; 229,970 | 229,542; 230,555; 228,827 |
| The cut circuit, on that cluster | 473,856; 472,425; 472,744 | 473,427; 474,428; 472,568 |

The medians differ by under 0.5%. Small circuits that [look routed](../docs/devices.md) lose more: see the [changelog](../CHANGELOG.md#020).

## Before routing, after it, or both

The table gives the `cx` after Qiskit's routing at level 1. Each run of regraft had 20 s on one core of a busy machine, and each
figure is one run: `python benchmarks/routing.py --regraft target/release/regraft FILE:hex:sabre ...`

| Circuit | Device | Neither | Before | After | Both | After, by release 0.1.0 |
|---|---|---:|---:|---:|---:|---:|
| h6_lowrank_n12 | hex, sabre | 11,864 | 10,024 | 5,212 | 4,762 | 5,562 |
| shor_n18 | grid, basic | 37,609 | 22,383 | 9,295 | 8,145 | 23,045 |
| random_n40 | hex, sabre | 31,271 | 35,496 | 21,040 | 20,952 | 24,975 |
| zzmap_n50 | line, sabre | 10,331 | 9,892 | 6,949 | 4,946 | 7,280 |
| qugan_n395 | grid, basic | 16,080 | 19,907 | 13,125 | 17,849 | 14,088 |
| qaoa_reg5_n50_p6 | grid, sabre | 6,301 | 5,741 | 3,342 | 3,478 | 5,339 |
| qpe_n80 | ring, basic | 182,699 | 184,118 | 26,982 | 40,687 | 121,121 |
| clifford_n100 | grid, sabre | 38,058 | 43,197 | 24,869 | 28,056 | 32,200 |
| ae_integral_n12 | line, sabre | 75,996 | 42,801 | 24,554 | 21,727 | 33,720 |
| gf2^10_mult | hex, sabre | 1,974 | 2,581 | 1,324 | 1,288 | 1,395 |

- Optimising only before routing often makes things worse, since the search joins qubits that are far apart.
- After routing, regraft tries that search too, and keeps it only where it routes better.
- Both wins where the free search removes a large share through structure that spans the whole circuit, and where your
  router then picks a better layout.
- Route at Qiskit's level 0 or 1, or at level 2 in `cx`. Levels 2 and 3 rebuild pairs of qubits with rounded angles, which can hide the circuit's structure. In `cx` and `cz`
  regraft still finds the swaps that they merge. In `ecr` many are only close to a swap, and no exact rule takes those out.

The gates left after 8 million tries, by the gate and the level that Qiskit was asked for:

| Circuit | Level | `cx` | `cz` | `ecr` |
|---|---:|---:|---:|---:|
| ham15_high, hex | 1 | 1,999 | 2,111 | 2,132 |
| | 2 | 2,095 | 2,587 | 3,216 |
| prepare_alias_256, grid | 1 | 6,675 | 6,693 | 6,810 |
| | 2 | 6,597 | 8,474 | 11,714 |
| qftmult_n32, grid | 1 | 3,298 | 3,350 | 3,483 |
| | 2 | 3,223 | 5,334 | 5,812 |

## Routed circuits

Public circuits that Qiskit or pytket has routed, with their devices' maps, on one core each. A circuit's figure is the median of three
alternating, verified runs of `regraft optimize FILE --coupling MAP --time 60s --threads 1`, and the totals are those of each run.
The ten from `h2o_bk_n14_hex3_cz` on were routed at level 2 or 3.

| Circuit | In | Release 0.1.0 | Now |
|---|---:|---:|---:|
| `givens_n16_line16_l1_cx` | 15,843 | 9,916 | 6,217 |
| `grover_mqt_n11_hex3_tket_cx` | 28,118 | 17,759 | 13,094 |
| `h2o_bk_n14_grid4x4_tket_cx` | 22,952 | 15,319 | 5,175 |
| `prepare_alias_256_grid8x8_l1_cz` | 20,538 | 14,237 | 5,841 |
| `qpe_trotter_n14_line14_basic_cx` | 16,134 | 5,715 | 2,521 |
| `qwalk_n12_hex3_l1_cx` | 14,736 | 10,135 | 6,873 |
| `select_hubbard_8x8_hex9_l1_cz` | 23,935 | 16,770 | 11,894 |
| `weightedsum_n24_grid7x7_basic_cx` | 29,745 | 22,384 | 9,945 |
| `h2o_bk_n14_hex3_cz` | 32,606 | 23,394 | 9,034 |
| `ham15_high_hex5_ecr` | 4,701 | 4,296 | 4,206 |
| `heisenberg_n225_grid15_cz` | 1,260 | 1,260 | 1,260 |
| `hrsmult_n33_hex5_cz` | 11,740 | 9,041 | 7,823 |
| `qaoa_ba_n149_hex9_cz` | 15,056 | 13,052 | 8,903 |
| `qftmult_n32_hex5_ecr` | 10,088 | 9,095 | 8,859 |
| `qpe_n80_hex7_cz` | 7,099 | 6,094 | 4,660 |
| `qrom_1024x16_grid6_cz` | 67,335 | 53,104 | 27,715 |
| `stateprep_n12_hex3_cz` | 7,329 | 6,068 | 5,398 |
| `uccsd_n8_hex3_cz` | 5,352 | 2,064 | 1,164 |
| The first eight | 172,001 | 112,971; 113,115; 111,934 | 62,020; 61,194; 61,436 |
| All | 334,567 | 241,601; 240,008; 239,541 | 141,666; 140,515; 140,122 |

From `regraft generate --family routed`, with `--coupling input`. Each is one verified run.

| Gates | Qubits | Time | `cx` in | Release 0.1.0 | Now | Fewer |
|---:|---:|---|---:|---:|---:|---:|
| 20,000 | 50 | 60 s on one core | 14,985 | 10,570 | 3,483 | 67% |
| 2,000,000 | 5,000 | 625 s on 12 virtual machines of four cores, or 15 ms a gate | 1,554,635 | 1,131,145 | 531,352 | 53% |

The second was at 578,000 after about a minute. It was measured before routes were refined, and each build had its own machines, whose speeds vary.

Thirty-three circuits that were not tuned on, routed by Qiskit at levels 1 to 3 or by pytket, on lines, grids and heavy hexagons, in `cx`, `cz` or `ecr`. Six
have measurements among their gates. All results were verified, on one core of a very busy machine.

| Time | Circuits | Release 0.1.0 | Now | Worse than the release |
|---|---|---:|---:|---|
| 3 s | All | 643,492 | 650,372 | 14, by up to 47% |
| 20 s | All | 538,004 | 483,313 | Three, by 0.3, 5 and 7% |
| 100 s | Those three, and two more with small leads | 220,938 | 199,134 | None |
