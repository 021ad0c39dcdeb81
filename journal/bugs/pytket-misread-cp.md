# pytket read a Quantinuum result with `cp` as another circuit

**Found by** a tester of the clients.

**How it showed.** Under a library with `cp`, an input's `cu1` or `cs` came back as `cp`. pytket 2.18 loaded that with no error, and gave another matrix.

**Cause.** `hqslib1.inc` has `cp`, so the result did not define it. pytket's stored copy of that gate is the identity, and its `cu`, `rccx` and `rc3x` are wrong too.

**Fix.** The library's `cp` is written as `cu1`. Where that would not read back (the library also has `cu1`, or the angle is zero), the result defines `cp` by `cu1`, as a Braket result does.
The same mistake dropped a file's own definition of one of the four that a fence calls; the result now has one. Lowering is unchanged, so earlier proofs hold.

**Cost.** Such a result defines a name that its include has. pytket accepts that; Quantinuum's own compiler was not tried.

**Inputs too.** A later tester showed that pytket took an input which calls one of the four undefined, and its result, for different matrices.
Such a call is now a fence, so each reader keeps its own meaning. It is no longer optimised.
That made `fetch --inputs` refuse earlier releases' jobs of such files, until it too tried their [era](../one-reading.md#eras).

**Tests.** `a_quantinuum_result_does_not_rely_on_the_included_cp`, `a_quantinuum_file_that_defines_cp_keeps_a_definition`, `test_a_librarys_cp_means_the_same_to_pytket`,
`calls_that_pytket_misreads_stay_in_a_quantinuum_result`, `test_pytket_reads_quantinuum_gates_alike`.
