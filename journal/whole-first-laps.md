# A routed circuit's first lap is whole

**Problem.** A seam through a lap of routing pins the layout there to that of the input's router. Two things put seams through the first lap.
Above 520,000 gates the steward cut it into tiles. With 64 workers or more the owner cut the circuit into regions, in the middle of that lap.
A study had found a whole lap 6 to 12% better on three circuits and 3 to 8% worse on two, by the count after that lap.

**Both cuts are gone where there is time.** At the end of a job the whole lap won on all six pairs of runs, by 1 to 12%. A crowd of 64 keeps 3 to 7% fewer gates.

Counts are of `cx`. Unless it says otherwise, a figure is one run of a test build on a machine with a load of 100 to 400, where a thread had half to all of a core. Seeds differ by 2 to 4%.

| Circuit | Made by |
|---|---|
| P350, P700 | `benchmarks/programs.py --kind routed --circuits 1 --seed 5`, with `--gates 350000 --gates-a-qubit 1200` and `--gates 700000 --gates-a-qubit 1750` |
| G350, G700 | `regraft generate --family routed --qubits 400`, with `--gates 350k --seed 6` and `--gates 700k --seed 5` |
| S211 | `programs.py --kind mixed --circuits 1 --gates 120000 --gates-a-qubit 430 --seed 7`, placed and routed by Qiskit's SABRE on a grid of 17 by 17. That has 211,000 gates. |
| Swept | A result for G700, with 336,000 gates. No first lap pays on it. |

## Why the whole lap had lost

Three tiles have three times the tries for each gate. I fixed the tries, and cut each file into thirds by hand. After the first lap:

| Tries a gate | P350, whole; in thirds | G350 | S211 |
|--:|---|---|---|
| 60 | Not run; 105,100 | 121,783; 120,113 | 66,661; not run |
| 180 | 92,051; 99,392 | 113,542; 112,020 | 66,035; 64,552 |

So three times the tries are worth up to 7%, which covers the losses. At equal tries a whole lap is 7% better on one circuit, and 1 to 2% worse on two.
The input's router scrambles P350's registers, and no later tile sorts them again. `regraft generate` draws each block from qubits that are neighbours at that moment, so its layout is a good one to be pinned to.

## Tries do not last, and seams do

I expected to have to give the whole lap more time. But later laps make up for a poor first one. The first thirds of the three circuits:

| First lap | P350: after it; at the end | G350 | S211 |
|---|---|---|---|
| One thread for 200 s, 60 tries a gate | 37,193; 28,558 | 38,367; 28,271 | 23,433; 17,372 |
| 200 tries a gate | 35,307; 28,870 | 36,681; 27,686 | 23,761; 17,402 |
| Two threads for 40 s, **5.5% of the time, as it is** | 40,756; 31,252 | 41,534; 30,821 | 26,454; 19,407 |
| 14% | 37,313; 32,007 | 39,057; 30,543 | 23,736; 19,208 |
| 25% | 35,843; 31,832 | 37,285; 30,712 | 22,809; 19,262 |

A lead of 10 to 14% is gone at the end, so the share stays. The count after the first lap is the wrong thing to compare, and to choose by: running both laps and keeping the cheaper would have kept the cut one on G700.

At the end of a job on three threads, each pair side by side. For the four smaller circuits I lowered the limits on tiles, so that they were cut in three.

| | Time | Cut | Whole | |
|---|--:|--:|--:|--:|
| P700 | 260 s | 183,787 | 162,077 | −11.8% |
| G700 | 260 s | 165,757 | 163,568 | −1.3% |
| P350 | 200 s | 89,578 | 78,595 | −12.3% |
| G350 | 200 s | 91,190 | 89,920 | −1.4% |
| S211 | 150 s | 57,260 | 54,584 | −4.7% |
| Swept | 120 s | 168,235 | 165,781 | −1.5% |

Three of the six gains are within the noise. These jobs had 1 to 2 ms a gate. I ran none with 15.

## The rule

A circuit of up to 520,000 gates was already whole if it had a second left for each 3,000 gates. That now holds up to 2.5 million, as for a first pass with no routing.
P700 and G700 above were close to that limit. Shorter jobs are cut as before: in 240 s P700 kept 178,810, so the limit may be too cautious. I did not try whole laps below it.

- **Proofs and diffs** are no larger, since a lap goes region by region. It saves after each region that has paid.
- **A fault.** G700 had 300 s on five nodes of one thread, and I killed the busiest node after 50 s, in the middle of the lap. The count was 387,191 then, 314,132 after 70 s, and 162,824 at the end, and it verified.
  That is one run, of the first version below.
- **Memory:** the process had 1.2 and 1.4 GB with a whole lap over 700,000 gates, and 1.7 and 1.3 GB with a cut one. I did not measure a larger circuit.
- **A lap that has not paid** is followed by the lean lap within the first pass, which a crowd cannot take over. So on a tile of over 520,000 gates the lean lap waits for that pass, as it did on the cut tiles.
- **The cost:** the first gains come at the pace of one worker, not of three or more.

My first version set `whole_pass` for circuits with a coupling. That also gave a small circuit's first holder twice the time, which nothing called for, so the rule is in `Sizing`.

## Regions for a crowd

I found this while reading who else asks whether a pass is whole. A crowded circuit's first round lasts 33 µs a gate, and a lap takes at least 70. The lap planned for those seconds, with 20 tries a gate, and was cut off.
The regions then had their own hurried laps in short rounds.

A circuit whose first round would be one region now has no rounds, if it has a coupling and a tenth of its two-qubit gates look like swaps. A chain of spins that merely keeps to its pairs still gets regions.
So does a circuit that goes on from an earlier result, and any with `--regions`.

`--threads 64 --time 49s` on 32 idle cores, which is 15 ms a gate. Release builds without link-time optimisation ran alternately, once on each of three new circuits of 105,000 gates. All results verified.

| | Regions | None | | Seconds of search: regions; none |
|---|--:|--:|--:|--:|
| `programs.py`, 210 qubits | 27,365 | 25,328 | −7.4% | 1,274; 199 |
| `programs.py`, 52 qubits | 22,688 | 21,798 | −3.9% | 1,322; 221 |
| `generate`, 120 qubits | 25,507 | 24,684 | −3.2% | 1,312; 205 |

With 64 threads on three busy cores, for 100 s, the first third of P350 kept 42,436 with regions and 29,545 without. Slow machines lose far more by short rounds.

**The cost.** Most of such a crowd now waits until the laps are over, and then shares one group. I did not run it on a cluster, or for a long time.
Delaying the first round's end until after the laps would keep the regions for the walks. But the laps take most of the job, and leave about a third of the gates, so I did not build that.

## What failed

Each is the first lap alone, at about 45 tries a gate.

| | P350 | G350 |
|---|--:|--:|
| As it is, two seeds | 95,352; 97,571 | 124,739; 122,892 |
| No pull towards the input's layout, but in the last region | 95,243 | 132,177 |
| Three times the pull | 100,419 | 126,283 |
| Plans are judged without their closing swaps | 96,918 | 123,180 |

I also suspected that closing swaps stay behind the front, since at most two thirds of a result are taken again. No region's tail came near that limit on those two circuits.

## What stands in the way of 10%

These changes reach it only where the input's router has scrambled a good layout, or where machines are slow. A circuit of 100,000 to 520,000 gates with under 64 workers already had a whole first lap, and gains nothing.
In the table of the crowd, a sixth of the search gave the lower count: laps use one core for each 28,000 gates, and the other cores have nothing to do that pays.
