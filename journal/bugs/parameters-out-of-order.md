# Qiskit permuted the angles of a kept gate with 11 parameters

**Found by** a tester of the clients.

**How it showed.** Qiskit loaded the input rightly, and another circuit from the result.

**Cause.** `qiskit-qasm3-import` binds a definition's parameters in the order of their names, and `angle_10` sorts before `angle_2`.

**Fix.** From 11 parameters on, the numbers have leading zeros. Reading renames parameters, so earlier results still verify. The standard wording has no zeros,
so that a frame which an earlier release stored still matches its result.

**Cost.** None. A result that an earlier release wrote, and a `fetch` of its job, keep the old names: run the input again with `--force`.

**Test.** `the_names_of_a_kept_gates_parameters_sort_in_their_order`, seen to fail.
