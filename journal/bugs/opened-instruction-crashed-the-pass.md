# Classical code crashed the Qiskit pass

- **Found by** the tester of the connectors, a model.
- **How it showed.** With `target=`, Qiskit raised `CircuitError` for a definition that stores into its register, has a stretch and is used twice, or has a variable or loop counter whose name is taken. On Qiskit 2.3 any `break` or `continue` raised `AttributeError`.
- **Cause.** `splice` moved a definition's bits, but not its variables, and made an expression of a register that is written. Qiskit 2.3 counts a jump as control flow, though it has no blocks.
- **Fix.** Variables, stretches and counters move as bits do, into durations and nested blocks too, and each use gets its own. A register is written through a copy. `has_blocks` tells jumps apart. Qiskit 2.3's own `transpile` still fails on a jump, before it reaches the plugin.
- **Cost.** One more variable for each such store. An opened loop's parameter gets a suffix.
- **Test.** `python/tests/test_qiskit_dynamic.py`
- **Failed attempts.** Aer as the judge: it lacks shifts, indices and a switch on a variable, and aborted on several results with "invalid cbit index". The tests have a small interpreter.
