# A fresh best of a circuit in pieces was one piece's

**Found by** a model tester, with no fault. `store best` on the group that `status` gave showed 168 gates as fresh, and the result had 2,662.

**Cause.** A circuit with no round had no ID of its own, so its row kept its first piece's.

**Fix.** It has the same kind of ID as a circuit that was cut from the start. Its reads are stale until it is final. That costs nothing.

**Test.** `the_group_that_status_gives_for_a_circuit_in_pieces_stands_for_all_of_it`.
