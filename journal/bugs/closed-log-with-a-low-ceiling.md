# A fresh best went back when a replica started from a closed log

**Found by** trying the limit of [an earlier fix](four-closed-too-early.md).

**How it showed.** Two replicas had a half-saved closure, and the other three showed a better best as fresh. One of the three then started from a log that had the closure and
lacked the selection: damage had taken it, or the log was a copy of a disk that had since been replaced. It and the first two gave the older best as fresh.

**Cause.** A ceiling is the order of one log. Only a closure that arrived during catching up was put off.

**Fix.** A replica whose closed log is damaged, or has missed a start of its own seat, raises its ceiling to its peers' when it has caught up, as a new disk does. It logs that this is due before
it logs the missed start, so a restart does not forget it.

**What lost.** Raising at every start lets a selection that two cut-off replicas hold beat a final best. A note, as for deferrals, would wake every closed group on all peers after each restore, and a
later disk would copy it.

**Cost.** One log event, and so log format 4, which a log takes only with that event. Its index is then made anew once.

**Tests.** `a_fresh_best_outlives_the_return_of_a_closed_disk_that_was_replaced` and `a_fresh_best_outlives_damage_to_its_selection_in_a_closed_log` (sim). Both fail without the fix.
