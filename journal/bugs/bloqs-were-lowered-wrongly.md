# Bloqs were lowered wrongly, or not at all

**Found by** model testers, but for the last two, which came from the new tests and from reading. The proof starts after the lowering.

| What showed | Cause | Fix |
|---|---|---|
| A fresh qubit read 1 after an effect | The effect's state was lowered with its own ancillas, and only its outputs were renamed | Its scratch comes from the qubits that are 0 |
| `And(v, 1)` with a symbol was taken for `And(1, 1)` | A symbol is true | It is refused |
| Over 20 of Qualtran's examples crashed | An array was added to a list | `extend` |
| Cirq could not count a result | Keys were named after qubits, which are used again | Keys are numbered |
| `MeasureZ` and others raised Qualtran's errors | Nothing lowered or caught them | Measurements are lowered, and the rest raise `RegraftError` |
| Controlled arithmetic gave a circuit on which Cirq's simulator recursed without end | Qualtran cannot decompose a controlled `And`, so it stayed whole | It becomes a ladder of `And` |
| An effect whose state undoes an `And` had no inverse | That is done by a measurement | Such a state is lowered without measurements |

Of Qualtran's 364 examples, each plain, adjoint and controlled, 728 forms were lowered, and 35 cut off after 0.4 s. The others are symbolic, or fail in Qualtran's own decomposition or conversion. That sweep checked no values.

**Tests.** `python/tests/test_bloqs.py` compares 21 bloqs in six forms with Qualtran's tensors or classical values, with the phase and clean ancillas. Without the fixes 38 of its cases fail.
