# The laps of a crowd

**Problem.** Late in a night on 400 machines, five large routed circuits spent 9,020 s on routing for 894 gates. The aim was 10% fewer gates than `06930d9e` on routed circuits of over 100,000 gates, on a crowd, at 15 ms a gate.

**Three of four new circuits keep 5 to 7% fewer, and the widest is no better. So the aim is missed.** Those runs had 2 to 4.5 ms a gate. No large circuit was run at 15.

Counts are of `cx`. *Programs* are routed ones of `benchmarks/programs.py`. Seeds differ by 2 to 4% on one circuit.

## All changes together

`93f53af0`, whose search is that of `06930d9e`, against `4e6516e9`, which also has the first changes to the tiles of crowds. They ran alternately on 32 idle cores, with no link-time optimisation.
No circuit had a part in tuning, and every result verified.

| | Threads; time | Before | After | Mean |
|---|---|---|---|--:|
| Program, 120,000 gates on about 300 qubits | 6; 90 s | 26,668; 28,805; 27,526 | **27,712; 29,154; 27,576** | +1.7% |
| Program, 150,000 on about 190 | 6; 90 s | 34,363; 34,210; 33,425 | 31,793; 31,639; 32,402 | −6.0% |
| Generated, 160,000 on 200 | 6; 90 s | 33,566; 33,823; 35,261 | 31,152; 32,092; 32,239 | −7.0% |
| Program, 240,000 on about 200 | 6; 90 s | 53,932; 55,212; 52,878 | 50,716; 51,641; 50,965 | −5.4% |
| Those four, summed | 1; 30 s | 179,257; 178,052; 175,255 | 173,553; 173,409; 173,672 | −2.2% |
| Four programs of 6,000 gates, summed | 1; 90 s | 5,159; 5,073; 5,149 | 5,109; 4,941; 5,060 | −1.8% |
| Eight of them, summed | 1; 9 s | 10,255; 10,312; 10,568 | 10,416; 10,172; 10,198 | −1.1% |
| The same | 1; 1 s | 12,502; 12,658; 12,512 | 12,410; 12,726; 12,407 | −0.3% |

On over 256 qubits a short job has no second opening lap, so it never had the first fault below. The first row is within its noise, but worse in all three pairs. One more run, on 140,000 gates and about 280 qubits, left 31,688 against 31,467.
My guess is that the longer sweeps keep one or two workers on gates that six would else have had. The new build took 18% less processor time in all. I did not test that.

## Each change by itself

*Slices* are halves or sixths of two programs of 160,000 gates on 210 qubits after their first lap, searched by tries and without proofs. Each figure is one run.

| Change | Measured | Gain |
|---|---|--:|
| [Nothing comes between a tile's laps](bugs/walks-came-between-laps.md) | One program, two threads, 200 s: 37,005 became 35,072 | 5% |
| Rerouting ends with neighbourhoods, with 12% of its work | Halves, after 60M of annealing, with 6M more, and then swept: 17,092 became 16,913, and 16,460 became 16,303 | 1.0% |
| Beyond 6,000 tries a gate, the lean lap takes only a quarter of the time | Six programs of 6,000 gates with 180M tries, and 18% in place of 60%: 7,805 became 7,689, and five were better | 1.5% |
| Sweeps over a large tile take up to nine tenths of what is left, not seven, and each region's share goes by the clock | Not by itself. With the second row and a brief round, the first row's case left 34,356 and 34,634. | |
| A tile that has been swept skips the long round | In the test, under 1M tries where it took 4.7M | Time |
| The cover is summed in gates, and all tiles give the lean lap one number | Only by tests | |

Before the fourth row, the last 35 s of 200 removed 0.3%. And one tile's first region was swept for 58 s and its second for 9, because the stay had been measured in the quicker tries of annealing.

Neighbourhoods gain nothing on random tasks of 100 qubits: eight of them lay between −0.5% and +1.1%.

## Where time still gains

| Tries, for a half | 8M | 66M | 200M | 660M |
|---|--:|--:|--:|--:|
| First program: rerouted; then swept with 30M | 20,957; 17,450 | 19,792; 16,913 | 19,377; 16,823 | 18,703; 16,620 |
| Second | 19,551; 17,205 | 18,090; 16,303 | 17,116; 15,614 | 17,029; 15,647 |

| Sweeps, for a sixth | 25M | 80M | 250M |
|---|--:|--:|--:|
| First program | 5,759 | 5,622 | 5,478 |
| Second | 5,309 | 5,183 | 5,039 |

So beyond 200M for 33,000 gates, twice the rerouting takes under 0.5% off the swept count. Twice the sweeps take 1.6% off, and do not level off. That is why the cap gives its time to sweeps, and not to the opening.

## Wrong guesses, and what was not kept

- **I expected a right cover to end the repeated laps.** It does not: a worker that is through is leased its own tile for as long as another's lap goes on. It is even the double count that ends such a lap.
  So the repeat is made cheap. Swaps are worth a tenth of the usual time on a swept tile, and a brief round shows that nothing is left.
- **I expected a wide beam to help before annealing.** With 30M it left 23,461 on a half whose own route had 21,666.
- **Three equal rounds,** each with neighbourhoods, left 0.7% more than one long one at 66M. On two sixths at 200M they left 1.2% more and 0.4% fewer. A first round of a tenth costs nothing.

## What stands in the way

- **A lap has one worker for each 28,000 gates.** A program of 160,000 gates has two tiles after its first lap, so a third thread idles for four fifths of the job. Smaller tiles lose: three thirds of a half left 1.7 and 2.1% more than the half, with the same tries.
- **Seams.** Sweeps in three regions left 0.8 and 1.1% more than in one, but one rewrite cannot prove more.
- **The second opening lap** removed 0 to 5% of a wide tile, and about 1.5% in the mean. A new beam is about a tenth behind an annealed route, so most of its regions lose.
- Both annealers gain 1 to 2.5% for each doubling, and are no faster than they were.
