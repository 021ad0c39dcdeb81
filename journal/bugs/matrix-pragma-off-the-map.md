# Braket's matrix gate was left off the map

**Found by** a tester (testers are models).

**How it showed.** `#pragma braket unitary(...) q[0], q[2]` passed `optimize` with exit 0, on a map that lacks the pair.

**Cause.** A pragma was a fence on every wire, with no pairs.

**Fix.** This pragma has the pair of its qubits, like any kept gate. On more qubits, or on any that cannot be told, it fits no map.
Noise and result pragmas run no gate, and a free layout refuses all pragmas.

**Cost.** None is known.

**Test.** `brakets_matrix_gate_is_held_to_the_map`.
