# More time for routed circuits: not kept

**Problem.** On a night, routed circuits had 24% of the time, and 47% of the fall in the count for each further unit of ln(time). A worker plans its laps for a stay that follows size alone.
A study suggested counting a circuit with a coupling twice in that share, for about 0.25% fewer gates.

**Routed circuits gained 1.4% by it, and the others lost most of that. The sum is within the noise, and one family got worse. It is not kept.**

## Slopes, by tries

`06930d9e` with `--tries`, on programs of 10,000 gates from `benchmarks/programs.py --gates-a-qubit 250`, seeds 61 to 63. Each figure is one run.

| `cx` left | 30M tries | 120M | Removed |
|---|--:|--:|--:|
| Routed, three | 1,763; 2,452; 1,864 | 1,739; 2,316; 1,864 | 24; 136; 0 |
| Mixed, three | 1,986; 2,129; 1,540 | 1,966; 2,104; 1,507 | 20; 25; 33 |
| QAOA | 3,591 | 3,569 | 22 |
| Fourier | 2,156 | 2,137 | 19 |
| Look-ups | 1,872 | 1,861 | 11 |
| Chemistry | 593 | 582 | 11 |
| Arithmetic | 1,111 | 1,103 | 8 |
| Spins | 1,950 | 1,950 | 0 |
| Search | 1,492 | 1,494 | −2 |

Routed circuits fall 3.5 times as fast for their size, but one circuit of three has nearly all of that. With the night's slopes, twice the share would leave 0.2% fewer gates.

## A mixed batch

76 programs with 440,000 gates, of which 26% are in routed ones: `programs.py --gates-a-qubit 200`, with `--circuits 60 --gates 360000 --seed 81` and `--kind routed --circuits 16 --gates 80000 --seed 82`.
They had 65 s on 32 idle cores, in three alternating runs of release builds without link-time optimisation. All results verified.

| `cx` left | As it is | Counted twice | Means |
|---|---|---|--:|
| All | 88,370; 88,703; 88,684 | 88,209; 88,247; 88,776 | −0.2% |
| Routed | 25,875; 26,053; 25,613 | 25,440; 25,546; 25,447 | −1.4% |
| Chemistry | 1,994; 1,987; 2,052 | 1,940; 2,179; 2,516 | **+10%** |
| Mixed | 26,041; 26,184; 26,187 | 26,243; 26,135; 26,315 | +0.4% |
| QAOA | 15,213; 15,218; 15,572 | 15,316; 15,168; 15,206 | −0.7% |
| Routed circuits' share of the search | 54; 48; 48% | 56; 53; 52% | |

The second build also let a small coupled circuit's first holder stay twice as long, which [was dropped](whole-first-laps.md). I did not tell the two apart, and did not find why chemistry lost.

A batch of 20 programs with 60,000 gates (`--seed 71`) had 100 s on three busy threads, in two pairs side by side. It kept 12,907 and 12,904 as it is, and 13,004 and 13,203 when counted twice.

## Why there is so little to gain

- **Time follows gain already.** Routed circuits had half of that batch's search with a quarter of its gates, and doubling their stay added four points.
- **A large circuit's stay cannot grow.** Once it has a worker for each tile, that worker plans for all the time that is left. Further workers get no lap.
- **A coupling is a poor sign.** Under `--coupling auto`, chains of spins and some molecules have one too.

## The trial's diff

In `WorkerPool::lease`, in `crates/roles/worker/src/scheduler.rs`:

```diff
         let setting = self.prompt_setting(circuit).await?;
+        let weight = if setting.coupling.is_some() { 2.0 } else { 1.0 };
+        let workers = (weight * workers).min(self.all_workers() as f64);
         let left_ms = circuit.time_left().as_millis() as u64;
```
