# Every feature, timed through every interface

**Question.** Does some feature cost much more through one interface than through another?

The inputs were new: Qiskit's adders, Fourier transforms, comparators and multi-controlled gates on random nearby qubits, with random rotations between them. The small one has 517 gates on 16 qubits and
was given 1 s. The large one has 300,000 on 400 and was given 10 s. Free layouts were on heavy hexagons. Each figure is one run of `35a4a57b`'s wheel, in seconds, small / large, on three cores of a busy machine.

| Feature | Command line | Python | Qiskit's pass | pytket's pass |
|---|--:|--:|--:|--:|
| `optimize` | 0.91 / 9.5 | 0.94 / 9.4 | 1.01 / 10.7 | 1.02 / **34.2** |
| `--from` | 0.92 / 9.4 | 0.92 / 9.4 | 0.99 / 10.5 | 1.03 / **32.5** |
| `--max-depth 1` | 0.92 / 9.7 | 0.91 / 9.8 | 1.07 / 11.5 | 1.05 / **34.5** |
| `--layout free` | 0.96 / 9.5 | 0.97 / 9.6 | 1.14 / 10.2 | 1.10 / **40.8** |
| The same with a `target` | | | 1.33 / 16.1 | |
| A manifest | 0.95 / 9.3 | 0.92 / 9.0 | | |
| `--cluster`, of six nodes on those cores | 0.59 / 9.5 | 0.51 / 10.2 | 0.68 / 12.1 | 0.69 / **43.3** |
| `verify` | 0.06 / 0.43 | 0.07 / 0.40 | | |
| `verify --layout free` | 0.12 / 1.07 | | | |
| `compare` | 0.01 / 0.07 | | | |
| `rules import` of Quartz's `Nam_3_3` / `Clifford_T_5_3` | 1.3 / 1.4 | | | |
| `submit` | 0.07 / 0.33 | 0.07 / 0.16 | | |
| `jobs` | 0.03 / 0.06 | 0.02 / 0.02 | | |
| `wait`, from the start | 0.37 / 8.6 | 0.39 / 8.7 | | |
| `fetch` | 0.12 / 0.62 | 0.28 / 0.52 | | |

- The worst gap is pytket's, with 23 to 32 s of conversion. [A fifth of that has gone](pytket-listing.md#choosing-by-shape-not-width), or half with a plain function.
- The next is a Qiskit `target`, with 5.6 s. That result has 1.7 million gates, and is built a second time when it moves to better qubits. It was left.
- With `--max-depth 1` the four large runs left 72,583 to 95,630 of 117,509 two-qubit gates, where those without it left 70,907 to 71,521. The machine's load differed between them, and the cause was not looked for.
