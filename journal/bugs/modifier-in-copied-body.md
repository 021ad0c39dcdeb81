# `verify` accepted a changed phase under a control in a copied definition

**Found by** a tester of the clients, in a fix of this release.

**How it showed.** A file defined its own `rzz`, and called it under `ctrl @` in a `gate` whose body is copied as text, since it has `pow(t)`.
With that definition's phase changed in the output, the circuit measured the opposite bit, and `verify` said `valid`.

**Cause.** Two definitions that differ only by a phase are compared as one standard gate. That is wrong under a modifier, so such a file is refused.
Kept statements marked their modified gates for that refusal, and copied bodies did not.

**Fix.** Both mark them with `Modifier::mark`.

**Cost.** Such a file was refused, until it could be [read with that gate as its own](redefined-gate-under-a-modifier.md).

**Test.** Two cases of `a_redefined_gate_keeps_its_phase_under_a_modifier`.
