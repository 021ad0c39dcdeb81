# A circuit that waits for holders can keep its owner

**Found by** a model developer, by reading.

**Symptom.** A circuit whose files have no majority keeps its owner's memory. While a piece waits for holders, no later piece is cut. A successor that lacks an earlier round's pick cuts no round.

**Cause.** Only a wait at the end is [handed to control](../absent-is-not-lost.md). In these cases the owner itself keeps trying.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** None.
