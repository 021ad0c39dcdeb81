# A clock made results final

**Found by** model testers, and by runs on 20 and 400 machines.

**How it showed.** A final result lacked confirmed diffs. It was marked `incomplete` if extraction had not caught up by the cutoff, and not marked if the diffs were saved during a cut, or during a partition too short for control to see. While control was silent, a circuit in pieces took the last result of a piece whose owner was cut off.

**Cause.** Halting, draining and checking raced a planned cutoff, and a round was halted only after the next had been cut.

**Fix.** [Every region is gathered](../final-means-complete.md) before a cut and before the final result, with no cutoff. A circuit in pieces that has gone by a piece's note stores only a copy until control confirms that ending.

**Cost.** A closing that is slow is late. A straggler's diffs that are not confirmed by the halt are refused. No round is cut while holders are away.

**Tests.** `closing` and `late` in the scripted simulation. Every seed of the cluster's simulation extracts afresh from the diffs that workers have had receipts for (`completeness.rs`).
