# The whole program against 0.3.0

**The question.** The lean lap, the kernel for QAOA and the new sharing of time were each measured alone, on a busy machine. What do they come to together, against 0.3.0 (`bfebd4b7`) and the aims for the search?

All runs are release builds on 32 idle cores: cold, with their defaults, on eight nodes of four threads, by `benchmarks/batch.py`. Every result verified, and none was stale. The letters name six fresh machines.
On each, the builds that it had ran in turn.

## The aims

On `c2342fc8`, by the medians below. **None is met.**

| | Aim | Measured |
|---|--:|--:|
| Fewer gates at 15 ms a gate | 6% | 1.9% |
| The same, in routed circuits | 20% | 7.4% |
| Cores that reach 0.3.0's count in the same time | 1/20 | About 1/16 |
| Time to that count, on the same cores | 1/10 | About 1/5 |
| More gates left with ten times the cores and the same core time | 0.5% | 2.6% |
| More gates left when stopped after a tenth | 2% | 3.9%; routed 16%, chemistry 33% |
| Time to leave fewer than `tzap -O3`, over its time, on the worst large circuit | 1 | Over 1; how far was not measured |

The largest circuits are starved in a short job, but they are not most of its loss. In 22 s the mixed programs get 0.6 to 0.8 ms of search for each gate, where the mean is 1.2. Of the 2,300 gates between 32 cores for 22 s and three for 220, they hold only about 500.
QAOA and the routed circuits hold about 750 each.

## The batch of seed 43

`benchmarks/programs.py --seed 43`: 470,000 gates and 210,658 `cx`. Nothing was tuned on this seed, but the generator was in view.

| Build | Time | Machine | All | Routed | QAOA | Mixed |
|---|---|---|---|---|---|---|
| 0.3.0 | 220 s | E | 90,469; 90,251; 90,389 | 9,451; 9,493; 9,586 | 21,457; 21,436; 21,301 | 34,472; 34,239; 34,356 |
| `c2342fc8` | 220 s | D | 88,481; 88,685; 88,789 | 8,633; 8,827; 8,794 | 20,962; 21,092; 21,146 | 34,155; 34,099; 34,092 |
| 0.3.0 | 22 s | E | 94,376; 93,577; 92,771 | 10,640; 10,363; 10,343 | 22,723; 22,290; 21,826 | 35,398; 35,257; 34,993 |
| `c2342fc8` | 22 s | E | 92,183; 91,599; 91,713 | 9,712; 9,363; 9,664 | 22,322; 21,916; 21,901 | 34,953; 35,078; 34,910 |
| | 22 s | D | 93,137; 91,857; 92,240 | 9,574; 9,471; 9,693 | 22,741; 21,902; 22,216 | 35,441; 35,155; 35,009 |
| | 22 s | F | 92,230; 92,631; 92,260 | 9,799; 9,816; 9,742 | 22,190; 22,719; 21,945 | 34,856; 35,032; 35,255 |
| `52f47b5` | 22 s | F | 117,553; 116,683; 116,492 | 8,291; 8,050; 8,066 | 24,799; 24,793; 24,691 | 45,836; 46,176; 46,087 |
| `c2342fc8` | 2.2 s | E | 140,605; 116,025; 109,398 | 29,373; 20,088; 17,316 | 24,481; 24,311; 24,462 | 55,649; 42,377; 39,703 |
| | 7 s | E | 97,157; 94,507; 95,926 | 10,720; 10,346; 10,378 | 23,803; 23,038; 23,104 | 36,386; 35,407; 36,319 |
| | 44 s | E | 91,052; 90,163; 90,325 | 9,469; 9,133; 9,413 | 21,888; 21,306; 21,345 | 34,555; 34,726; 34,580 |
| | Stopped after 22 of 220 s | E | 95,374; 94,257; 95,322 | 11,235; 10,665; 11,493 | 23,149; 22,492; 22,723 | 35,368; 35,174; 35,087 |
| | 220 s, two cores | D | 90,245; 90,423; 90,692 | 9,143; 9,296; 9,572 | 21,473; 21,429; 21,423 | 34,576; 34,599; 34,606 |
| | 220 s, three cores | D | 89,906; 89,878; 90,045 | 8,844; 8,928; 9,037 | 21,482; 21,340; 21,471 | 34,546; 34,533; 34,466 |
| | 220 s, five cores | D | 89,305; 89,498; 89,423 | 8,780; 8,940; 8,756 | 21,212; 21,304; 21,388 | 34,334; 34,296; 34,350 |

The nine small clusters had one node for each core, and ran side by side. During the first round on E the host took about 9% of the cores' time from 0.3.0, and 5% from this build.

| 220 s | Arithmetic | Fourier | Look-ups | Chemistry | Spin chains | Search |
|---|---|---|---|---|---|---|
| 0.3.0 | 4,498; 4,517; 4,483 | 7,094; 7,057; 7,049 | 5,206; 5,193; 5,202 | 1,802; 1,827; 1,922 | 3,296; 3,297; 3,297 | 3,193; 3,192; 3,193 |
| `c2342fc8` | 4,414; 4,416; 4,439 | 6,939; 6,900; 6,956 | 5,178; 5,188; 5,196 | 1,708; 1,674; 1,674 | 3,298; 3,297; 3,299 | 3,194; 3,192; 3,193 |

Against the first working version, `52f47b5`, 20.9% fewer are left in 22 s. It does not see that a circuit is routed, so it was free to leave the pairs, and its routed counts cannot be compared.

## The batch of seed 41, before the last fixes of routing

With `--gates 300000`, so that 140 s are 15 ms a gate. On B the new build was `26605007`, with the same search.

| Build | Time | Machine | All | Routed | Look-ups |
|---|---|---|---|---|---|
| 0.3.0 | 140 s | B | 62,180; 62,000; 61,791 | 4,826; 4,939; 4,888 | 3,180; 3,160; 3,173 |
| `d5d6f61e` | 140 s | A | 60,911; 61,162; 61,350 | 4,352; 4,622; 4,602 | **3,269; 3,187; 3,209** |
| 0.3.0 | 14 s | B | 64,709; 64,828; 64,716 | 5,319; 5,246; 5,324 | 3,385; 3,369; 3,342 |
| `d5d6f61e` | 14 s | B | 63,376; 63,693; 63,867 | 4,800; 4,931; 5,123 | 3,304; 3,303; 3,301 |
| | 14 s | A | 64,031; 63,738; 63,607 | 5,090; 5,068; 5,109 | 3,284; 3,278; 3,307 |
| | Stopped after 14 of 140 s | A | 63,767; 64,831; 64,385 | 4,982; 4,911; 4,958 | 3,344; 3,371; 3,436 |
| | 140 s, two cores | A | 62,309; 62,374; 62,281 | 4,819; 4,940; 4,746 | 3,317; 3,300; 3,288 |
| | 140 s, three cores | A | 61,975; 61,994; 62,171 | 4,752; 4,743; 4,920 | 3,293; 3,323; 3,299 |
| | 140 s, five cores | A | 61,761; 61,728; 61,908 | 4,834; 4,708; 4,922 | 3,275; 3,292; 3,280 |

Here the gain is 1.4%, and it takes a tenth of the cores to reach 0.3.0's count. Look-ups were worse in all three long runs. I did not find why. The stopped jobs' spin chains kept 2,118, 3,075 and 2,395, against about 2,117.

## The store

`benchmarks.fleet --trials store`, on five nodes.

| | Machine | Thousand diffs a second | Their slowest 1%, ms | The slowest 1% at 41,500 a second, ms |
|---|---|---|---|---|
| 0.3.0 | B | 297; 309; 314 | 81; 76; 73 | 12.5; 12.4; 11.7 |
| `26605007` | B | 313; 301; 288 | 80; 77; **162** | 12.4; 12.2; 12.4 |
| 0.3.0 | D | 309; 337; 352 | 77; 65; 64 | 12.3; 11.9; 11.8 |
| `c2342fc8` | D | 324; 332; 319 | 72; 74; 73 | 12.0; 12.1; 12.4 |

The median rate is 3 to 4% lower both times, within 0.3.0's own range.

## Spot nights

`benchmarks.spot --seconds 120` of `e8cfa77b`, on C, with the seeds 1 to 3. All twelve results of each night were final and valid.

| | 1 | 2 | 3 | Aim |
|---|--:|--:|--:|--:|
| Left | 81,947 | 81,102 | 81,914 | |
| On a calm night | 81,257 | 81,054 | 81,168 | 0.5% fewer at most: missed twice |
| The last was final after | 117.9 s | 116.3 s | 120.8 s | 120 s, with one of slack |
| The longest stall | 6.8 s | 7.4 s | 7.7 s | 15 s |
| The longest leaving | 0.6 s | 0.1 s | 0.2 s | 20 s |
| Repair with 2,500 jobs | 22.6 s | 21.0 s | 20.5 s | 20 s: missed |

A killed leader was replaced in 0.80 to 0.82 s, and a paused one in 2.56 to 2.57 s, three times each.

## One core

`c2342fc8`, on E and F.

| | Runs |
|---|---|
| Nine large circuits, 14 s | 307,799; 295,376; 293,676 |
| Of those, `adder_2048` | 32,745; 20,472; 20,469 |
| The 26 of Nam et al., 10 s | 2,549; 2,533; 2,536 |
| Of those 35, fewer than `tzap -O3` and on time, in its time | 34; 32; 33, with 0; 1; 0 late |
| In half of it | 29; 16; 26, with 0; 11; 0 late |
| Random `cx`, 100 qubits, 86 s | 2,047; 2,016; 2,071 |
| Clifford, 64 | 1,374; 1,373; 1,374 |
| Clifford and T, 50 | 2,438; 2,437; 2,434 |
| Seconds that Qiskit's pass adds for 500,000 gates; in a pass manager | 2.0; 3.0; 2.7 and 3.7; 2.5; 3.5 |
| pytket's | 31.7; 28.4; 31.6 |

The nine large circuits left [293,913](against-0.2.0.md#against-tzap) before, so they have gained nothing.

## What went wrong

- **The long runs of the two builds were on different machines.** They were meant to alternate, but `batch.py` verified a whole folder, which 0.3.0 cannot do, and the second attempt used a commit without the mended script.
  The short runs and the store did alternate. The machines' medians at 22 s differ by up to 0.6%, which is a third of the gain.
- `benchmarks.layouts` did not finish in the 100 s that I gave it, so there is no new figure for devices.
- `--from`, the two largest random circuits, the sizes of proofs, and the times to read a file and to start were not measured again.
