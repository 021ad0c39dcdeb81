# Declined pieces blame the time

**Found by** a model tester of the last fixes.

**Symptom.** Every node gave back the pieces of a circuit until after the deadline. It ended final, with no gain and no `fault`. `fetch` exited with 0 and said that time had run out. A whole circuit exits with 1, but says that the machines are too busy or too slow.

**Cause.** The owner that comes at last knows nothing of the earlier ones, and a piece's time is never called ample. A local run only warned if no piece fitted its memory.

**Fix.** A circuit has a fault if none of its pieces was searched and one has had a second owner, or if all have failed in a local run.

**Test.** `pieces_that_every_node_gives_back_until_the_deadline_are_a_fault` (scripted).
