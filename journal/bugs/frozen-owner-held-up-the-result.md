# A frozen owner held up the result

**Found by** runs on many machines, and by model testers.

**How it showed.** If an owner froze or starved in the last seconds, nothing was stored by the deadline. `fetch` waited for that owner, and then checked the whole search itself.

**Cause.** A calm owner stored only its last result.

**Fix.** Near the deadline an owner [stores each best before it reports it](../final-means-complete.md#the-copy). If a stored copy reaches the reported best, `fetch` gives the owner one second to do better, and `optimize` takes the copy once the circuit is overdue.

**Tests.** `an_owner_that_freezes_in_the_last_15_s_delays_only_finality` and `each_best_that_is_reported_in_the_last_15_s_is_stored` (scripted).
