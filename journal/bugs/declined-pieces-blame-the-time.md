# Declined pieces blame the time

**Found by** a model tester of the last fixes.

**Symptom.** Every node gave back the pieces of a circuit until after the deadline. It ended final, with no gain and no `fault`. `fetch` exited with 0 and said that time had run out. A whole circuit exits with 1, but says that the machines are too busy or too slow.

**Cause.** Not traced. The owner that comes at last seems to know nothing of why the earlier ones gave the circuit back.

**Fix.** None yet: it is [open](../../README.md#known-issues).
