# A redefined gate under a kept modifier was refused

**Found by** a tester of the clients.

**How it showed.** A file with Qiskit's definition of `sxdg` and `ctrl @ sxdg` in a condition was refused: "cannot be kept with a modifier".

**Cause.** A gate that equals a standard one up to a phase is compared as that one, which is [wrong under a modifier](modifier-in-copied-body.md).

**Fix.** Such a file is read again with every gate of another phase as its own, so that their whole definitions are compared.

**Cost.** It is read twice, and those gates are lowered by their definitions.
Qiskit itself gets `ctrl(2) @ sxdg` wrong for this definition, so compare such a result with the matrix.

**Tests.** `a_redefined_gate_keeps_its_phase_under_a_modifier`, which replaces three refusals in `mistakes_and_limits_are_named`, and
`a_gate_with_the_name_of_a_renamed_one_is_kept_under_a_modifier`, seen to fail.
