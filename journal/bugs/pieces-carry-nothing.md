# `--from` carries nothing to a huge circuit

**Found by** a model developer of the pieces.

**Symptom.** A circuit in pieces starts cold each night, with a warning.

**Cause.** Carrying places an earlier proof on the whole circuit, which is never held whole.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** `known_issue_a_circuit_in_pieces_carries_nothing`, which is expected to fail.
