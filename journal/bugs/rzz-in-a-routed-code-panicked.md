# An `rzz` beside a routed parity check panicked

**Found by** the tester of programs, a model, in 70 of 1,000 seeded circuits that Qiskit had transpiled.

**How it showed.** With default options: "a Clifford gate turns by a multiple of π/2". On a cluster the owner's task panicked.

**Cause.** A routed code is held whole: every two-qubit gate on its wires. A held gate's fence has room only for a multiple of π/2.

**Fix.** The one place that lists the held gates leaves out any for which there is no fence, whichever sign found it.
Most of these circuits were no code either: see [routed codes](../routed-codes.md).

**Cost.** An `rzz(0.3)` among a code's gates may be rewritten, between the held gates around it.

**Test.** `test_a_routed_check_beside_rotations_gets_a_result`.
