# An owner that hangs or starves is not always replaced

**Found by** a model developer of [the probes](../progress.md), and in a night on 400 machines.

**Symptom.** A storing node that lost most of its processor near the deadline kept its circuits, and 33 of 300 were late by up to 7 s. By reading, an owner that hangs by a bug of its own stays too, and so does one whose disk is slow only for large writes.

**Cause.** Progress is judged by small tasks on the node, which still end in these cases. An owner does not move by its node's lag.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** None.
