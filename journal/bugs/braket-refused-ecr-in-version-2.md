# Braket refused the result of OpenQASM 2 with `ecr` or `iswap`

- **Found by** a tester of the connectors, as a lead.
- **How it showed.** The input had no include. Its result had `qelib1.inc`, which Braket cannot open.
- **Cause.** Those two gates mark a file as Braket's alone, which in OpenQASM 3 means Braket's names and no include. OpenQASM 2 has no such dialect, so there the mark meant the usual include.
- **Fix.** The mark counts only in OpenQASM 3. The result defines what Braket lacks, as for `h` and `cz`.
- **Cost.** Qiskit, which refuses such an input, now refuses its result too.
- **Left.** Qiskit's legacy reader takes a file with no include and only `swap`, but not the `h` and `cz` from which the result defines `cx` for Braket: `known_issue_qiskit_refuses_the_result_of_bare_swaps`.
- **Test.** `test_each_reader_of_a_file_reads_its_result`, the cases in version 2.
