# With a target, a fractional power became another matrix

**Found by** the tester of the clients, a model, in the fix that opens what a target lacks. `PhaseGate(4)` under `PowerModifier(0.5)` came back as `PhaseGate(2)`.

**Cause.** The pass opened it with the gate's own `power`, which scales the angle. The operation means the principal root of the matrix, and the two differ past π.

**Fix.** A fractional power is opened from the operation's matrix. With an unbound parameter the root is not known, and the pass refuses it, as `transpile` does.

**Cost.** A root of a gate on several qubits is synthesised as any unitary is.

**Tests.** `test_a_power_is_the_root_that_the_operation_has`, `test_a_root_that_depends_on_a_parameters_value_is_refused`
