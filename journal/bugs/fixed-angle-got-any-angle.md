# A gate that a target has at one angle got any angle

**Found by** the tester of the clients, a model, on a target with `rz`, `rx(pi/2)` and `cz`.

**Cause.** Qiskit's translator goes by names, and the pass gave it `rx`.

**Fix.** Only gates that take any angle are offered by name. One at a fixed angle is offered as the standard gate that it equals up to a phase, and put back afterwards.
Leaving it out would have refused every circuit for such a device.

**Cost.** None.

**Test.** `test_a_gate_that_the_target_has_at_one_angle_gets_no_other`
