# Circuits that waited for the nodes' memory held up the rest, and had no fault

**Found by** a tester of [the fix that lets circuits wait for claimed memory](berths-refused-a-circuit.md), whose regression it was.

**How it showed.** Beside a killed client's claim, 32 large circuits kept a small one that fitted from being sent. One that waited until its deadline came back bare with exit 0,
or with a fault that called the cluster "too busy". The same happened on a node that held four fifths of its ceiling.

**Cause.** Such a refusal is not final, so the founder repeated it for 30 s before its caller heard of it. The caller held one of 32 turns at sending meanwhile, and the deadline dropped the call with its cause.

**Fix.** A caller that holds a turn gets the refusal at once. It gives up the turn, notes the cause, and waits in one of 32 [other turns](waiting-circuits-crowded-each-other.md).
One that is never saved has `lacks the memory` as its `fault`, and the exit is 1. So has one that is saved late and gets no search, in a job that had the time.

**Cost.** A circuit that waits logs a warning and is packed again, and so after each 30 s in its turn; a region after 10 s.

**Left.** A coordinator that holds the rest of its round's room still waits in its turn, for 10 s at most. Returning would give back the room that it was promised.

**Tests.** `circuits_that_wait_for_claimed_memory_hold_up_none_that_fits`, and `a_circuit_that_waits_for_claimed_memory_until_its_deadline_has_a_fault`, whole and cut.
`a_circuit_that_had_waited_for_memory_does_not_blame_busy_nodes`.
