# A declined circuit waits for the largest node

**Found by** a model tester of the last fixes.

**Symptom.** Five storing nodes and a worker with over twice their memory all lacked inodes around the deadline, and each declined the circuit. The five were mended. Control then tried only the worker, and the circuit stayed postponed.

**Cause.** After repeated declines, the planner kept to nodes with half of the largest memory, whatever the nodes had lacked. Its other preferences, for storing nodes and against stewards, shut nodes out for good in the same way.

**Fix.** Once all nodes with room have declined, every other try goes round them all, with no preference.

**Cost.** A circuit that only the largest node can hold is tried there half as often.

**Test.** `a_circuit_that_all_have_declined_is_tried_on_each_again_whatever_its_kind_and_size` (control).
