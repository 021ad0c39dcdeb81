# Aer refused an opened definition that stores to its register

- **Found by** a tester, as a lead.
- **How it showed.** With `target=`, Aer said "unsupported expression" of the Qiskit pass's result, though it runs the definition by itself.
- **Cause.** The register's bits may be in no register of the circuit. So the value went into a variable, and from there by index into each bit. Aer has no indices or shifts.
- **Fix.** Each bit is masked out of the value, with no variable unless the value reads the register. A register that is compared with a number for equality is tested bit by bit.
- **What failed.** Masks on the variable. Aer 0.18 then said "invalid cbit index", as it does for a result whose only variable is the user's own.
- **Cost.** The value is computed once for each bit.
- **Left.** Any other reading of the whole register needs shifts. Such a result is right, but Aer refuses it: `known_issue_aer_refuses_a_definition_that_computes_with_its_register`. A new register would change the keys of the counts. Aer also ignores the condition on a store, in a plain circuit too.
- **Test.** `test_aer_runs_a_definitions_store`
