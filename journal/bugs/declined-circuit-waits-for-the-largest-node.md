# A declined circuit waits for the largest node

**Found by** a model tester of the last fixes.

**Symptom.** Five storing nodes and a worker with over twice their memory all lacked inodes around the deadline, and each declined the circuit. The five were mended. Control then tried only the worker, and the circuit stayed postponed.

**Cause.** It seems that control keeps to the node with far more memory once all have declined, though they lacked disk.

**Fix.** None yet: it is [open](../../README.md#known-issues), so no fix has confirmed the cause.

**Test.** None.
