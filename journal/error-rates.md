# Routing by error rates

**Problem.** The Qiskit plugin routed over pairs with errors of 13 to 16%. Deleting the pairs above four times the median raised the estimated chance of success 3 to 400 times on four circuits, and halved it on a fifth. So no one threshold will do.

**Choice.** The router still counts swaps. Layouts race on the whole map and on up to seven parts of it, which lack ever more of the worst pairs. Each route is judged by the true losses of its pairs and of the qubits that it measures.
A pair's rank weighs its gate error against its qubits' readout by how many gates and measurements the circuit has for each qubit. Workers get only the pairs that the route uses, and those at most 1.25 times as bad as its mean gate.

**Not built.** Weighted distances in the beam. Its tables are of small whole numbers, and it is the inner loop of every routed circuit.

## Figures

Qiskit's default stages, with the pass as the last: `layout="free"`, 8 million tries, seed 1, one run each, on IBM's fake backends. Each cell has the two-qubit gates and log₁₀ of the chance of success, from all of the target's errors.

| | Qiskit, level 3 | Without error rates | New layouts on each part | Also the leader's layout on each part |
|---|--:|--:|--:|--:|
| Boston, QAOA on 100 qubits | 1,548; dead pairs | 908; −3.33 | 1,034; −1.04 | 1,013; **−1.03** |
| Boston, LUCJ on 52 | 2,681; −4.12 | 2,234; −4.24 | 2,596; −5.80 | 2,415; **−2.39** |
| Boston, Ising on 9 × 9 | 1,669; −3.59 | 1,001; −2.02 | 1,587; −1.37 | 1,063; **−1.26** |
| Miami, QAOA on 100 | 1,010; dead pairs | 663; −3.58 | 793; −2.02 | 799; **−2.04** |
| Kingston, Heisenberg chain of 100 | 891; −2.14 | 891; −1.99 | 891; −2.05 | 1,046; −2.03 |
| Boston, QAOA on 40 | 385; −0.40 | 230; −0.27 | 251; −0.29 | 222; −0.28 |

The geometric mean of the gain is 12. These six were in view during the work. The last two gain nothing: they had met no bad pair.

**What failed.** At first each part of the map got only a newly annealed layout. On LUCJ that route had 3,228 gates, and a chance of 0.012. The pass never returns more gates than it was given, so it returned its input. Starting from the leader's layout cured that.

## The plugin's two promises

The plugin must have no more two-qubit gates than the stage that it replaces, and no lower chance of success. It compared only the count, and a likelier route with more gates gave way to Qiskit's result, unoptimised.

It now compares both with that stage's result, after moving that to the best qubits that run it. It returns the first of these that is no worse in either:

1. The search of its own input, with a free layout.
2. The same of Qiskit's result, unless that comes back unchanged.
3. A search of Qiskit's result on its own pairs, moved to better qubits.
4. Qiskit's result, so moved.

Each search takes the pass's 10 s. The third is tried only if the target has errors.

The trials were random circuits of 6 to 11 qubits on a grid of 12, with errors of 0.2 to 10% on pairs, at level 3 and with one run each (`noisy_case` in `test_error_rates.py`). Each cell has the `cz` and the chance.

| Seed | Error of `sx` | Qiskit | Before | After |
|--:|--:|--:|--:|--:|
| 4 | 2% | 12; 0.374 | 12; 0.213 | 12; 0.383 |
| 6 | 2% | 15; 0.271 | 15; 0.236 | 13; 0.435 |
| 7 | 2% | 15; 0.433 | 15; 0.244 | 15; 0.467 |
| 17 | 2% | 18; 0.319 | 18; 0.202 | 15; 0.406 |
| 22 | 2% | 15; 0.354 | 15; 0.210 | 15; 0.370 |
| 18 | 0.01% | 19; 0.873 | 20; 0.925 | 19; 0.877 |

Four more seeds at 2% were above Qiskit before, and are the same. With small errors of `sx`, 24 circuits were never less likely than Qiskit's. The third candidate cut five of them by 2 to 6 more gates.

**A wrong guess.** I expected a lower chance to come from a bad route, and tested that by showing the router inverted errors. The last move to better qubits made up for it on all eight seeds. It comes from one-qubit gates, which Qiskit merges numerically.

**What is left.** The count still comes first, as seed 18 shows. `RegraftPass` alone compares itself with no stage. And the comparison is with the level that the caller chose, so it is with level 3 only at that level.
