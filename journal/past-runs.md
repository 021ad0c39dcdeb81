# Past runs, up to `b029919`

The performance page as it stood at `b029919`, whole. "Now" and "present" mean that commit, at which a routed circuit lost its
swaps unless a coupling was given. The current figures are in [performance](../docs/performance.md).

Counts are of `cx`, and times are those of the whole command: reading, searching, checking and writing.
Figures are single runs unless a range is given. Each names the commit that it was taken at.

| Hardware | |
|---|---|
| **The server** | 32 cores of an AMD EPYC, 128 GiB. Where several runs went side by side, each had cores of its own but shared the caches. |
| **Virtual machines** | AMD EPYC, 4 GiB for each core, round trips of 2 ms or more through tunnels that use the machines' own cores. Their speeds differ by up to a factor of two. The client has eight cores. |

## Against other optimisers

```sh
pip install matplotlib qiskit tzap
python benchmarks/compare.py FOLDER --out compared --jobs 9 --seconds 3 6 60
```

runs Qiskit, tzap and regraft on one core each, and counts a regraft result only if `verify` accepts it.
The server with its other cores busy, `1c25390`, Qiskit 2.6.3 and tzap 0.8.0. "Same time" is what `tzap -Osuper` took on that circuit.
The first pass was developed with these circuits in view.

Nine public circuits of 18,000 to 514,000 gates, from Quartz, Feynman and QASMBench, written in h, x, rz and cx:

| Circuit | input | Qiskit level 3 | tzap -O3 | tzap -Osuper | regraft, same time | regraft 3 s | regraft 6 s | regraft 60 s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| adder_2048 | 77,763 | 77,763 (4.3 s) | 49,116 (0.9 s) | 42,976 (16.5 s) | 20,469 | 21,504 | 20,470 | 20,492 |
| gf2^128_mult | 98,685 | 98,685 (15.3 s) | 98,685 (0.9 s) | 98,622 (16.3 s) | 35,117 | 62,959 | 35,120 | 35,124 |
| gf2^32_mult | 6,268 | 6,268 (1.2 s) | 6,268 (0.4 s) | 6,268 (15.7 s) | 2,627 | 2,643 | 2,631 | 2,629 |
| hwb10 | 35,170 | 34,738 (3.1 s) | 27,294 (0.7 s) | 26,989 (20.6 s) | 17,645 | 18,221 | 17,922 | 17,369 |
| hwb12 | 191,803 | 191,235 (10.9 s) | 150,320 (3.7 s) | 148,006 (33.1 s) | 96,783 | 119,830 | 100,577 | 96,472 |
| hwb8 | 7,129 | 7,085 (0.8 s) | 5,896 (0.5 s) | 5,741 (18.4 s) | 3,697 | 3,852 | 3,800 | 3,615 |
| multiplier_n400 | 216,000 | 190,720 (20.8 s) | 126,266 (1.1 s) | 119,984 (17.6 s) | 72,606 | 145,754 | 73,299 | 69,881 |
| qft_2048 | 48,996 | 48,996 (4.2 s) | 48,996 (0.5 s) | 48,996 (14.6 s) | 26,546 | 26,546 | 26,546 | 26,545 |
| qftadd_512 | 37,420 | 36,909 (3.4 s) | 36,908 (0.5 s) | 36,908 (14.7 s) | 20,244 | 20,244 | 20,244 | 20,244 |
| total | 719,234 | 692,399 | 549,749 | 534,490 | 295,734 | 421,553 | 300,609 | 292,371 |
| mean cut | 0.0% | 1.7% | 15.7% | 17.4% | 55.8% | 46.9% | 55.2% | 56.1% |

![Count against time on the nine large circuits](plots/large.svg)

In the same time regraft removes 2.3 times as many as tzap. At 3 s, `tzap -O3` is ahead on the largest, whose
first pass and its checking are not done. adder_2048 ends between 20,500 and 24,600, depending on the seed.

**As one batch**, for 10 minutes on 32 one-core virtual machines (`13a3244`), the nine end at **285,677**. The proofs
take 316 bytes for each cx removed, from 1 on qft_2048 to 1,912 on hwb8.

The 26 small arithmetic circuits of Nam et al., as Quartz ships them (4,612 cx):

| Optimiser | Budget for each circuit | Total | Mean cut |
|---|---|---:|---:|
| Qiskit, level 3 | under 1 s | 4,511 | 2.3% |
| tzap `-Osuper` | about 10 s | 3,966 | 20.2% |
| Best published, circuit by circuit | 1 hour | 3,554 | 29.2% |
| regraft (`66d35bd`, mean of two seeds) | 10 s, one core | 2,637 | 42.1% |

None ends above its best published count.

**Chemistry, phase layers and Clifford circuits**, in h, x, rz and cx, for 20 s on one core of the busy server (`4d30f17`, with workers staying
for their networks as they do now). `compare.py --pytket` adds the peer. Terms come from OpenFermion and PySCF (Jordan-Wigner, STO-3G) or are
drawn at random, with a ladder of cx for each; the last four are random gates. Only the two QAOA circuits were not in view during tuning.
pytket 2.18.5 took 0.3 to 78 s, and its swaps are written out.

| Circuit, qubits | input | Qiskit level 3 | tzap -O3 | pytket `GreedyPauliSimp` | regraft | Proof, MB |
|---|--:|--:|--:|--:|--:|--:|
| UCCSD, 24 | 172,512 | 164,861 | 171,291 | 12,707 | **9,681** | 9 |
| H₁₀, 20 | 125,988 | 99,810 | 98,471 | 23,583 | **13,437** | 18 |
| N₂, 20 | 37,908 | 31,208 | 30,783 | 8,835 | **4,895** | 6 |
| Hubbard, 50 | 19,700 | 18,891 | 19,673 | 14,924 | **4,400** | 4 |
| QAOA of order 3 to 5, 16 | 18,810 | 18,426 | 10,200 | 6,427 | **4,712** | 6 |
| QAOA of order 2 and 3, 40 | 13,884 | 13,824 | 13,747 | 8,454 | **7,253** | 5 |
| cx alone, 64 | 12,000 | 11,810 | 2,006 | 1,245 | **967** | 27 |
| Clifford, 24 | 4,801 | 4,685 | 4,686 | 283 | **181** | 15 |
| Clifford and T, 24 | 12,116 | 11,793 | 11,798 | **2,322** | 4,832 | 31 |
| Clifford, 40 | 8,025 | 7,902 | 7,917 | **724** | 5,709 | 29 |

Dense Clifford circuits on more than about 48 qubits lose only a few percent, where pytket removes most. From a quantum volume circuit
regraft removes nothing, and Qiskit 3%.

## The night

```sh
regraft generate --night --out night
regraft optimize night --cluster cluster.toml --time 20m --out out
```

300 generated circuits, 30 million gates, on **400** one-core virtual machines (`13a3244`). After nine minutes two
replicas of the largest circuit lost power, its extractor among them, and one came back with an empty disk. Then 40
machines were cut off for a minute.

| | Measured | Aim |
|---|---|---|
| Two-qubit gates | 14,648,732 to **6,153,732**: 58.0% fewer, with a mean cut of 55.2% and a least of 28.4% | |
| Without the routed circuits, which lose their swaps (88% fewer) | 47.6% fewer | |
| Wall time | 19 min 48 s; no result stale | 20 min |
| `verify` on all 300, afterwards | all valid, in 60 s on the client; 3.5 GiB of proofs, 440 bytes for each cx | |
| Saved diffs of the largest circuit just before the faults | 239,605; both replicas have all of them afterwards | none lost |
| Its best, read every 2 s | 552 reads, none stale and none worse than the last | never worse |
| Peak memory of a node | median 0.60 GiB, most 1.27 GiB | 2.5 GiB |
| Peak memory of the client | 4.6 GiB | |
| Last worker busy | after 13.5 s | 30 s |
| Processor time spent searching | a mean of 86% of the wall time; 69% or less on one machine in twenty | 85% |
| Gain of saved diffs that is in the results | 98.7% | |
| Depth | rose in 26 circuits, by up to 2.6 times | |

![Count against time for the night](plots/night.svg)

## One huge circuit

`regraft generate --gates 2M` has 897,015 cx on 5,000 qubits. With `--shape non-repeating` it has 870,331. Each worker
has a one-core virtual machine, except that 542 of the 1,000 are processes on eight-core ones. Every result verifies, and
none is stale.

| Workers | Replicas | Commit | After 90 s | After 16 min | Non-repeating, 90 s | Non-repeating, 16 min |
|---:|---|---|---:|---:|---:|---:|
| 1 | one, on its machine | `69fe08c` | 517,234 | 500,423 | 660,244 | 605,299 |
| 25 | on workers' machines | `69fe08c` | 500,061 | **481,430** | 580,075 | **553,339** |
| 100 | the same | `69fe08c` | 486,558 | | 560,486 | |
| 400 | the same | `69fe08c` | 488,475 | | **552,038** | |
| 400 | the same | `f724490` | 488,733 | | | |
| 400 | on five four-core machines | `69fe08c` | 483,634 | | | |
| 400 | the same | `f724490` | 486,044 | | | |
| 1,000 | the same | `f724490` | 502,912 | | | |

![Count against time for the huge circuit](plots/huge.svg)

The two commits search alike, and less well than `1c25390`. From `f724490` on, workers rest while the store is behind; without that, 1,000 workers
end at 547,000 to 583,000.

**One circuit gains little beyond a few hundred workers.** We aimed for 400 to reach in 90 s what 25 reach in 16 minutes.
They do on the circuit that does not repeat, and remove 0.5 to 1.8% less on the other. We also aimed for 1,000 to be
faster than 400, and they are slower. In these runs every replica checked every proof on one thread, and long proofs saturated it.
The result also depends on the speed of the machine that extracts: three runs of 304 workers ended at 482,100 to 482,669.

Up to 400 workers, at most 0.9% of the gain in saved diffs is redone and next to none undone. With 1,000, 4.6% is redone and
0.3% undone.

**In slow motion.** The present scheduling and pruned proofs have not run on separate machines. `benchmarks/crowd.py` plays them on the server: each
node is a process with a fixed part of a core, and clocks that run that much slower. Replicas have 0.6 of a core.

| Model | Commit | Workers | Time | cx left | Gain redone or undone |
|---|---|---:|---:|---:|---:|
| The 2 million gates, with workers at a fifth and a twelfth of their speed (`--slowness 7` and `8`, on 12 cores) | `c2ace30` | 400 | 45 s | 478,854 | 0.6% |
| | `3049671` | 1,000 | 45 s | 480,591 | 4% |
| [An eighth](slow-motion.md) of the gates, workers and store | `1c25390` | 50 | 60 s; 90 s | 59,678; 59,456 | none |
| | | 125 | 60 s | 62,303 | 30% |
| Its yardstick, in one process | | 3 | 1,000 s | 59,184 | |

So at an eighth, the crowd removes 0.5% less than its yardstick, and the larger crowd is still the slower: its busy extractor is taken
for dead, and a second one has the first pass done again. At full size, 16 threads for
25 minutes, the core time of 25 workers for 16, leave **465,928** cx (`66d35bd`). That is now the count for 400 workers to reach.

Against `baseline` (`52f47b5`) on the server, three alternating runs of each:

```sh
regraft cluster up --nodes 8 --dir D
regraft optimize big.qasm --cluster D/cluster.toml --time 30s --out out
```

| | `baseline` | `13a3244` |
|---|---|---|
| cx left | 601,040 to 612,474 | 501,988 to 502,646 |
| Saved gain redone or undone | 31% | 0.1 to 0.3% |
| Largest node; client | 0.99 GiB; 1.08 GiB | 0.86 GiB; 0.54 GiB |

## One machine

The same circuit without a cluster, on the server (`3b97109`). One process holds the store, the client and every worker.

| Cores | Time | Cut | Peak memory |
|---:|---|---|---|
| 1 | 10 s; 20 s | 24.1%; 38.9%, and about the same with the present first pass. We aimed for a whole first pass, checked, in 10 s. | 0.9 GiB |
| 8 | 60 s | 43.7% | 1.5 GiB |
| 32 | 5 s | 23 to 30% in three runs, all stale | 1.8 GiB |
| 32 | 8 s; 15 s; 60 s | 42.8%; 43.9%; 44.7% | 1.9; 2.1; 2.9 GiB |

Two later commits, in three alternating runs on 32 cores. Other tenants took up to a quarter of the processor time in the
second and third of each. An asterisk marks a stale result.

| cx left | Input | `b76ad79` | `1c25390` |
|---|---:|---|---|
| 2 million gates, 8 s | 897,015 | 579,898\*; 661,464\*; 704,128\* | 512,615; 630,673\*; 626,080\* |
| The same, 15 s | | 509,659; 511,479; 514,350 | 490,376; 500,225\*; 489,850 |
| The same on 8 nodes, 20 s | | 508,161; 511,689; 511,619 | 490,778; 542,960\*; 489,109 |
| `generate --circuits 30 --gates 3M --seed 32`, 12 s | 1,452,794 | 642,291; 695,345; 662,619 | 627,214; 680,449; 663,887 |
| `generate --gates 300k --family pauli --seed 31`, 8 s | 120,366 | 39,704; 40,395; 39,824 | 39,795; 41,224; 40,385 |
| The nine large circuits as a batch, 12 s | 719,234 | 303,925; 320,317; 307,056 | 296,615; 321,645; 294,743 |

**Size.** With the same time for each gate on 32 cores, and with `--tries` at three for each gate on one:

| Gates | Limit | Wall time for each gate | Cut | Peak memory for each gate |
|---|---|---:|---:|---:|
| 2 million | `--time 15s` | 6.9 µs | 43.9% | 1,115 bytes |
| 20 million | `--time 150s` | 6.9 µs | 43.4% | 542 bytes |
| 2 million | `--tries 6M` | 2.0 µs | 10.6% | 404 bytes |
| 20 million | `--tries 60M` | 1.9 µs | 9.2% | 304 bytes |

**Shapes.** On 500,000 gates with 8 cores for 20 s, the `deep`, `wide` and `hot-spot` shapes are cut by 47%, 42% and 45%,
and every core searches for at least 89% of the time.

**Sharing.** `python benchmarks/sharing.py --seconds 15 FILE...` optimises each circuit whole on 32 cores, and as 32
fixed pieces with a core each. The pieces are cut as well as tiles are, at no charge.

| Circuit | Input | Pieces | Whole | More removed |
|---|---:|---:|---:|---:|
| 2 million gates | 897,015 | 511,028 | 503,904 | 1.8% |
| 300,000 gates: `balanced` | 136,353 | 75,252 | 74,806 | 0.7% |
| `wide` | 124,850 | 72,747 | 72,464 | 0.5% |
| `hot-spot` | 128,117 | 68,981 | 68,423 | 0.9% |
| `non-repeating` | 129,443 | 86,044 | 85,540 | 1.2% |
| `deep` | 125,283 | 63,758 | 63,468 | 0.5% |
| adder_2048 | 77,763 | 36,849 | 20,477 | 40% |
| qftadd_512 | 37,420 | 21,641 | 20,242 | 8.9% |
| multiplier_n400 | 216,000 | 87,822 | 73,216 | 11% |
| gf2^128_mult | 98,685 | 48,711 | 35,151 | 27% |
| hwb12 | 191,803 | 95,598 | 95,607 | level |

Differences under half a percent are noise, so sharing pays clearly only where a circuit repeats.

## The store

Five four-core virtual machines, with valid diffs from 400 connections. Each run ends with an audit that every live
replica holds exactly what was sent, and all passed.

```sh
cargo run --release -p regraft-node --example scale -- ARGUMENTS --cluster FILE
```

| Arguments | Commit | Result | Aim |
|---|---|---|---|
| `blow-up --rate 50500 --time 20m`; the extractor's replica loses power after 15 min | `a7e8c80` | 50,423 diffs a second, 60.5 million in all, and 25,587 selections. Traffic flat at 225 bytes a diff. | 50,000 |
| | | Memory of the largest node: 223 MiB after 2 min, 231 at the end, 253 at the peak | level, under 2 GiB |
| | | Slowest 1% of saves: 26 ms, and 236 ms in the second when the replica died. The best then trailed by 4.5 s. | 100 ms; 250 ms |
| | | 117 bytes of disk for each diff | **100: missed** |
| `blow-up --rate 0 --time 150s`, with the extractor's replica killed after 100 s | `d57c42f` | 231,738 a second, with writers slowed. The best falls 30 s behind. | 100,000 |
| `gaps --rate 0` against `lines --rate 0` | `0512b42` | 88% of the throughput, with 52% of diffs sent before a parent | 80% |
| `orphans --rate 0 --batch 1024` | `0512b42` | 6.7 million diffs whose parent never comes: 157 MiB | bounded |
| `hot --connections 64 --rate 10000` | `0512b42` | Each diff sent four times and stored once; the best trails by 55 ms throughout | |

## Parts

One core of the server.

| Work | Time | Command (`cargo run --release ...`) |
|---|---|---|
| Reading 2 million gates | 0.38 s; 1.06 s when most angles are distinct decimals | `-p regraft-circuit --example read_write FILE` |
| Writing them | 0.10 s; 0.49 s | the same |
| Loading and proving the built-in library | 41 ms, and 0.2 s more to compile it for search | `-- rules check` |
| Replaying steps | 13 million a second. All of `verify` does 2.8 to 4.4 million for each core-second, where we aimed at 5; on the nine large circuits a quarter of that time loads the library. | `-p regraft-check --example steps` |

`python python/benchmarks/pass_overhead.py` converts 500,000 gates on 1,250 qubits to a file and back, which comes on
top of the run. The Qiskit pass takes 1.7 s for that (`201a7f7`, median of three), so with a budget of 10 s the whole pass
takes 10.9 s. When every angle is a distinct decimal it takes 3.1 s. The pytket pass takes 27 s, mostly in pytket itself.

The count against time of any runs is drawn by `python benchmarks/timelines.py LABEL=out/report.json ... --out plot.svg`.
