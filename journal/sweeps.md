# Sweeps: annealing a routed circuit by moves of any reach

**Problem.** Routed circuits kept 1.7 to 3.0 `cx` for each rotation, and only [1 to 3% fewer](one-ring.md) than with `d82d189`. The aim was 15%.

Unless said, figures are single runs on a very busy machine, in processor time. I tuned on nine routed circuits that keep 550 to 1,400 `cx`.
Their mean differs by about 0.4 points between seeds.

## Where the gates are

I had expected swaps. But in fifteen results, 65 to 82% of the `cx` stood alone on their pair, and bare swaps held 0 to 14%. The scout had dissolved the rest.
So values were being moved as parities already, only badly: a block has three wires and six entanglers, and one `cx` that passes a passing qubit takes seven.

## The first move

Up to local Cliffords an entangler is a quarter turn about one Pauli product. A prototype traced that product through the gates, and put it down wherever it lay on two neighbours.
On six results that had had 30 s:

| 2 s more of | `cx` left |
|---|--:|
| Blocks | 1.003 |
| Tracing | 1.000 |
| Both | 0.978 |
| Both, with products on at most three wires, over at most twelve gates | 0.992 |
| Both, for 8 s | 0.951 |

So reach matters, and one move is not enough. Quarter turns about the products of three wires obey one relation that no chain of such moves gives: that of two
entanglers which share a factor, and add up to a third. *Fans* are that relation at any reach.

## Fingerprints

Tracing took 50 ns for each gate passed, and nine traces in ten found nothing. Now each rotation adds a random word to the products that it stops, so equal words mean a free way.
One pass looks up all 40 to 60 new sites of each entangler, and a second, with a bit for each move, finds those that clash.

From the routes of a run of 7 s, with 2 s each. Each row takes one thing out.

| | `cx` left |
|---|--:|
| **All** | 0.885; 0.885 |
| No fans | 0.944 |
| No rotation changes its site | 0.928 |
| No heat | 0.920 |
| No level jumps of entanglers | 0.895 |
| No spoke becomes two | 0.892 |
| No entangler from nothing; no gadgets | 0.889; 0.889 |

On six of those, blocks left 0.919 where sweeps left 0.87, and 0.836 after 20 s. Three large results that had had 80 s lost 5% in one more second, and 10% in twenty.
Sweeps take about a quarter off the two-qubit depth, though nothing asks them to.

**The roofline.** Sixty probes at two cycles are 35 ns, and five light passes about as much. A sweep takes 450 to 550 ns for each entangler: 30% in fans, 26% in probes and 18% in choosing sites.
On 13,000 entanglers it took 1,100 ns until it kept to slices that fit the cache. Twice the speed is worth about 1%.

## What failed

| Idea | Result |
|---|---|
| Entanglers at distance two, expanded into bridges now and then | 1 to 3 points worse |
| A strain on changes of axis, or on three axes in a row | Level or worse |
| Pairs from nothing; moving local Cliffords; three retimings a sweep | Level |
| Some thirty settings of the rates and the heat | Level. A cool one is kept, for its shorter proofs. |
| A router that counts a bridge as one or two `cx`, or a hop as two or three | Level once swept |
| Routes with few swaps or none, and long bridges for sweeps to cancel | 2% better at a toll of one, within the noise; 8 to 62% worse below that |
| A beam eight times as wide | 2.4% fewer as routed, and 1% once swept |

A sixth of the time for blocks between sweeps gave **one more point**, and four on QAOA. It is not built. Blocks still serve near treks and rings.

In a copy whose gadgets each become one `rzz`, sweeps took gadgets apart for one `cx`, and a small chain kept 11 gates in three seeds of ten. They are off there.

## Laps, once sweeps follow

A plan of a molecule that was left as written routed to 1,678 `cx` and was swept to 884. The best free plan routed to 1,461 and was swept to 1,020.
So routes are now judged by a *rehearsal* of a few sweeps. I expected 3% of that.

These are 384 factorial runs of 36 s on twelve circuits, on idle cores, in a release build. Results were not verified. The noise is 0.3%, and that of proofs 2%.

| Change | `cx` left | Proof | Kept |
|---|--:|--:|---|
| Rehearsals | −0.4% | −3% | Yes: a bound on depth needs them |
| Three finalists share the wide beam | +0.5% | −2% | No; `66c0ae39` has them |
| No lap after the first that refines | −0.9% | +1% | Yes |
| Passes of sweeps may be eight times as long for their age | +0.1% | −18% | Yes |
| 0.6 of the heat | −0.2% | −6% | Yes |
| No near treks | 0.0% | −5% | No change |
| Sweeps before any walk | +0.1% | +2% | No |
| Half the time for laps; two fifths for the beam; the same for the rivals | +0.2%; +0.4%; +0.9% | +3 to +7% | No |
| Regions a fifth as large | +1.6% | +3% | No |
| No blocks collapsed before the first lap | −0.1% | −2.5% | No |

Seeds still differ by 3% on one circuit, and a rehearsal hardly predicts which will end best.

## Under a bound on depth

A lap's route may be deeper than the input, and was then refused whole, though sweeps would have halved its depth. A Fourier transform on a line kept 1,798 to 1,966 `cx`, against 1,039 with no bound.
A tile that has a bound now counts a rehearsal's excess against its route, and sweeps a route that is too deep within the same rewrite. That left 1,012.

## Against `d82d189`

**The aim is missed: 8% fewer, not 15%.** `python -m benchmarks.routed`, in release builds on 32 idle cores, in three alternating runs with random seeds. Every result verified with its coupling.
The later build is `93bb1d31`, and has all other work since the release too.

The 28 circuits played no part in tuning. They are the first gates of 23 public ones and five generated ones, routed by Qiskit to at most 4,100 gates, and had 15 ms a gate. The four larger ones had 57 s.

| | `d82d189` | Now |
|---|--:|--:|
| 28 circuits: `cx` | 26,804; 26,725; 26,498 | 24,591; 24,428; 24,514 |
| Their depths | 12,848; 12,875; 12,987 | 10,027; 9,715; 9,582 |
| Their proofs, MB | 11.8; 12.4; 11.0 | 12.8; 12.9; 11.3 |
| The best: `c2h4_jw_n28`, grid | 1,136; 1,132; 1,175 | 919; 875; 869 |
| The worst: `zzmap_n50`, line | 1,329; 1,298; 1,312 | **1,347; 1,362; 1,366** |
| Generated, 20,000 gates | 4,067; 3,795; 3,868 | 3,483; 3,461; 3,534 |
| Generated, 100,000 gates | 25,682; 24,970; 25,407 | 24,885; 22,623; 23,814 |
| `qwalk_n12_hex3_l1_cx` | 6,918; 6,846; 6,885 | 6,693; 6,737; 6,783 |
| `grover_mqt_n11_hex3_tket_cx` | 13,083; 13,018; 13,006 | **13,209; 13,267; 13,302** |

QAOA, tables and mixed circuits gain about a tenth. Deep circuits on few qubits, with a rotation after most `cx`, gain 0 to 3%. I did not find why two circuits lose.
