# The repair of a postponed region forgot its absent holder

**Found by** a model tester, who read the fix for [a result without its third holder](final-without-the-third-holder.md).

**How it showed.** Two diffs were saved on three nodes. Two of those came back from older copies, and the third was down over the deadline, so the circuit was postponed. A minute after that node's death, control gave its seat to a spare node.
The circuit then ended final with 38 gates where its diffs gave 34, and with no mark. Before that fix it had at least been `incomplete`.

**Cause.** A seat that moves before three others have caught up again leaves its holder unheard, but that held only for groups that are searched. Postponing retires a circuit's regions, so that they need no memory.
Control also noted restarts only in searched groups, so two holders that restarted after the postponing still counted as sure. The tests of the earlier fix had five nodes, where no seat can move.

**Fix.** Both rules now ask whether a group is still to be read: it is searched, or its circuit is postponed. Entries of 0.4.0 reach neither rule.

We thought of all retired regions of running circuits. But those of earlier rounds rest, and report late after a restart, so a rolling restart near the deadline would have postponed sound circuits.
That leaves regions which a suspension or a deletion has retired. By reading, a repair can forget their holder in the same way. That was not run.

**Cost.** A postponed circuit waits for a dead holder that it used to go on without, until that is back or removed.

**Test.** `the_repair_of_a_postponed_region_awaits_the_holder_that_may_alone_have_a_diff`, with the restarts before and after the postponing.
