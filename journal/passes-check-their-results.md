# A pass checks what it returns

**The problem.** The proof covers the two files between a pass and the program. Model testers found six wrong results in the translation around them, each with a valid proof.

**Options.**

- Simulating both circuits needs few qubits, and no control flow.
- Comparing the result with the input alone cannot tell where a block belongs after routing. Only the proved file knows.
- Comparing with the proved file alone misses what comes later: blocks, a target's gates, better qubits and the layout's record.

**Chosen.** Both comparisons, in code that imports nothing of the translation (`python/regraft/_qiskit_check.py`).

1. The sent file has each instruction of the input on its qubits, and the result each of the proved file's, in order.
2. All that is no standard gate has the same order on each bit and variable, and on each qubit if none moved. Blocks are compared too, in stretches between jumps.
3. A measurement before a qubit's first gate with another is where the layout starts it, and one after its last where the layout ends it. Qiskit's properties differ by just that layout.
4. Gates are on the map's pairs, and in the target.

Cirq's and pytket's passes have the second and the map's pairs (`python/regraft/_check.py`), and are not held to the files. pytket's leaves out circuits that take long to list. No pass compares angles or phases, and the plugin's use of Qiskit's own stage is not checked.

**Cost.** Seconds that Qiskit's pass adds to a search of 500,000 gates on 1,250 qubits, by `python/benchmarks/pass_overhead.py`. The versions ran in turn on three cores of a busy machine, alone and under a `PassManager`.

| | Four runs |
|---|---|
| No check | 2.9, 3.0, 3.3, 3.7 |
| All of it after the search | 7.2, 8.3, 8.3, 8.3 |
| The sent file during the search, and gates' qubits only if a layout or pairs need them | 4.9, 5.0, 5.5, 5.7 |

A routed circuit needs the gates' qubits, and so should lie between the last two rows. It was not timed, nor were Cirq and pytket.

**Tests.** `test_qiskit_check.py` and `test_checks.py` put 20 mistakes into the translations, and each must give an error. `test_qiskit_transpiled.py` crosses the options on seeded programs, half of them transpiled. In one run of 420 seeds none was refused or wrong.
