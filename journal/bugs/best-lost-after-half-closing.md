# A fresh best was lost when disks were replaced after a closing

**Found by** a tester of the core. After Ctrl-C on nodes that were far apart, `fetch` gave 5,153 as fresh. Two disks were replaced, one at a time, and it gave 5,353 as fresh. A final result was lost likewise.

**Cause.** A selection was in flight as the closure entered. Most replicas logged it first, so it counted, but no record said so: only the order of their logs. The new disks copied the other order.

**Fix.** Whoever reports a closed group's best first makes sure that a saved closure names it, and saves one if not. If that fails, the answer is stale. The job's client does so before it calls a result final.
The [halt](diff-saved-after-closing.md) also leaves few selections in flight: the tester's script no longer met one in 64 jobs, where it had in one of 8.

**Cost.** One save by the first reader of such a group.

**Tests.** `a_selection_that_a_closure_has_overtaken_is_named_before_it_is_reported` (job); `a_best_that_only_ceilings_show_outlives_new_disks_once_it_is_named` (sim).
