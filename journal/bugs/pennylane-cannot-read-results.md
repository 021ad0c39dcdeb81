# PennyLane's OpenQASM 3 reader took an input, and not its result

**Found by** a tester of the clients.

**How it showed.** `qml.from_qasm3` (0.45) raised `NotImplementedError` for a result with a two-qubit gate. No circuit was misread.

**Cause.** That reader refuses every `include`, so its files have none. Such a file with `cx` got `stdgates.inc` in its result. One whose names are all Braket's too, such as `h` and `cz`, was taken for Braket's and got `cnot`.

**Fix.** [Such a result](../../docs/inputs.md#dialects) has no include, and defines what Braket lacks. Only Braket's own exports get `cnot`,
and a file that measures a whole register is none. `ctrl @ x` was not chosen: `v`, `si` and `ti` would remain.

**Still open.** PyZX reads some of Braket's exports, and has no `cnot`. Braket's devices may take no definition, so no text with `cx` suits both.
PennyLane reads a file that defines `cx` from `ctrl @ U` only since it ignores that definition, whose phase differs between editions. The result keeps the `U`.

**Tests.** `a_file_with_no_include_gets_none_and_no_names_of_braket`, `a_file_that_measures_a_whole_register_is_no_export_of_brakets`,
`known_issue_pyzx_cannot_read_the_result_of_brakets_export`, `a_cx_that_is_defined_from_u_keeps_its_name`.
