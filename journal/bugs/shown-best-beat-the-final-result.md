# `store best` could beat a final result, or call an old best fresh

**Found by** the promise check. In four of seven jobs with a fault at the deadline, `store best` showed up to 44 two-qubit gates fewer than the final result had.

**Cause.** There were three.

1. A halt ends a group's diffs, but not its selections. A slow or frozen steward saved a better one after the owner's last look.
2. An owner that could not save took its last look at the cutoff all the same, and finished with that however much later.
3. Three replicas that are cut off know nothing of their successor, and are a majority of the old seats.

**Fix.** An owner always halts and then looks, past its cutoff if it must. It does so again if it finds that it has been cut off or has stood still. What it then has is stored with the result.
A reader asks whether the group is halted after it has read the best. If so it shows only what the owner is known to have, and waits for the result. And no read is fresh until control has confirmed the seats.

| Other options | |
|---|---|
| A note that ends selections too | That is the closure, which needs every replica to agree on what came before it. |
| Show only what the owner has reported | The best would stand still whenever the owner or control is away. |
| Replicas call themselves stale when control has been silent for long | It rests on a clock. |

**Cost.** One more small save for each result, and two more round trips for a read. Without control, a bare group's best is stale too.
An owner keeps its deadline even if it cannot check as fast as its groups gain, or if three replicas fall silent with a selection that the others have yet to hear of.
It can then end below a best that was shown. Holding readers to its picks then too made a fresh read go back, as the promise check found, so it stores none.

**Tests.** `a_job_with_no_fault_ends_fresh_and_no_later_selection_changes_its_result`, and `scripted/{deadlines,reads}.rs` in `cluster-sim`.
