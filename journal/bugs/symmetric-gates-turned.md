# Symmetric gates came back against the input's direction

**Found by** a tester of the clients.

**How it showed.** With a library that has `rzz`, an input that only goes from qubit n to n + 1 came back with `rzz q[2],q[1]`. It is the same gate,
but a target that lists it one way refuses it.

**Cause.** Directions were kept for `cx`, `cy`, `ch` and `ecr` only, and no gate with an angle was turned round.

**Fix.** Every two-qubit gate is turned round by a rule, or else is made only in directions that its tile has. `verify` still takes a symmetric gate
in either order, so that older results pass.

**Cost.** None with the built-in libraries. One that cannot turn a symmetric gate may remove fewer gates from a routed circuit.

**Test.** `symmetric_gates_keep_their_directions_whether_or_not_a_rule_turns_them`.
