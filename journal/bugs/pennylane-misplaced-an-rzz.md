# PennyLane ran `rzz` on new wires, and the cure for `ecr` declared a name again

**Found by** testers (testers are models).

**How it showed.** PennyLane runs a defined gate that it lacks on new wires, if the call has an index. [For `ecr`](pennylane-misplaced-an-ecr.md) a result got `stdgates.inc`, which PennyLane refuses.
That cannot serve a file that Braket reads, which then got a plain definition of `rzz`. It also made a file with `bit s` invalid.

**Fix.** No include is added if it would declare a global name of the file, in either version and for whatever reason it was wanted.
Where no include may stand, the definition begins with `U(0,0,0)`. PennyLane refuses that, and Braket and PyZX read it.

**What failed.** Writing Braket's `zz`, or leaving the gate undefined. PennyLane refused both, but so did PyZX, which had read the input.

**Tests.** `pennylane_is_kept_from_the_definition_of_a_gate_that_it_lacks`, `no_include_is_added_that_declares_a_name_again`,
`test_pennylane_runs_no_gate_of_a_library_on_other_wires`, `test_no_added_include_redeclares_a_name`.
