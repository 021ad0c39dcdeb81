# `verify` accepted a changed phase under a control in a copied definition

**Found by** a tester of the clients, in a fix of this release.

**How it showed.** A file defined its own `rzz`, and called it under `ctrl @` in a `gate` whose body is copied as text, since it has `pow(t)`.
With that definition's phase changed in the output, the circuit measured the opposite bit, and `verify` said `valid`.

**Cause.** Two definitions that differ only by a phase are compared as one standard gate. That is wrong under a modifier, so such a file is refused.
Kept statements marked their modified gates for that refusal, and copied bodies did not.

**Fix.** Both mark them with `Modifier::mark`.

**Cost.** Such a file is refused, as e74ece1 refused it, with the advice to rename the gate.

**Test.** Two cases of `mistakes_and_limits_are_named`, seen to fail.
