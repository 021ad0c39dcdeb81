# Messages that misled or were hard to read

**Found by** a model tester.

**How it showed.** A client's warnings had a time and a module's name. A small library got 10 kB of rules, with the advice last. Cirq's error named positions, and advised a layout that it refuses. The page cut a label and broke names, and a chance read "2.98e-1".

**Cause.** They were written for a log, or for the command line.

**Fix.** A client's warnings begin with `warning:`, unless `REGRAFT_LOG` is set. The advice comes first, and `optimize` shortens long rules. Cirq's error names the qubits. The page is wider, and chances are percentages.

**Tests.** `what_a_library_lacks_is_named_and_completing_it_turns_every_stage_on`, `test_a_gate_off_the_pairs_is_named_by_its_qubits`. The page's layout has none.
