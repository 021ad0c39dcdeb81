# The names in a kept definition captured the file's own

**Found by** a tester of the clients.

**How it showed.** With `qubit qubit_0; qubit qubit_1;`, Braket ran a kept gate of the verified result on the wrong qubits. With `input float angle_1`, Qiskit could not load the result.

**Cause.** Definitions got the names `qubit_N` and `angle_N` whatever the file had. By the specification those hide the others, but these readers mix them up.

**Fix.** The names get as many underscores as no other name in the result has (`qasm/formals.rs`), also in the writer's own `p` and `cp`. An earlier Braket result with such a
register no longer matches its input if a definition uses that name, so `verify` refuses it, and `fetch` fails such an earlier job.

**Cost.** That refuses an earlier result even if its operands happened to come in a harmless order.

**Tests.** `a_kept_definition_has_no_name_that_its_file_has`, `released_proofs_of_unequal_circuits_are_refused` (`captured-qubits`, which was accepted before), and
`test_a_kept_gate_keeps_its_meaning_whatever_it_is_passed`, seen to fail.
