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

**What is left.** The plugin's promise about the count comes first, so a likelier route with more gates than Qiskit's own is still given up.
