# Circuits that waited for the nodes' memory crowded each other out

**Found by** a tester of [an earlier fix](waited-for-memory-in-silence.md), whose regression it was.

**How it showed.** Beside a killed client's claim that left room for one small circuit, 87 of 300 gained, where all had before. With 1,500 the cores were saturated.

**Cause.** Every waiting circuit probed with real claims, at once. One that got all five nodes gave them back, and had to win again.

**Fix.** The probes are gone. A refused circuit waits in one of 32 turns that are apart from those for sending, and keeps the room that it wins.

**Left.** A small circuit that was refused once [queued behind the larger ones](small-circuit-waited-behind-large.md).

**Test.** `only_a_few_of_many_waiting_circuits_ask_for_memory_at_once`.
