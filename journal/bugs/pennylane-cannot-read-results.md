# PennyLane's OpenQASM 3 reader takes an input, and not its result

**Found by** a tester of the clients. **Open.**

**How it shows.** `qml.from_qasm3` (0.45) raises `NotImplementedError` for a result with a two-qubit gate. No circuit is misread.

**Cause.** That reader refuses every `include`, so its files have none. Such a file with `cx` gets `stdgates.inc` in its result. One whose names are all Braket's too, such as `h` and `cz`, is taken for Braket's and gets `cnot`.

**Why it is not fixed.** Nothing in these files tells whose they are. Without the include, a result that Qiskit loads today would no longer load there.
`ctrl @ x` suits both PennyLane and Braket's simulator, but would replace `cnot` in the results of real Braket files, and `v`, `si` and `ti` would remain. Neither was coded. It needs an option that names the dialect.

**What to do.** Remove the `include` line, or write `cx` for `cnot`, in a copy of the result.

**Test.** `known_issue_pennylane_cannot_read_the_result_of_a_file_with_no_include`.
