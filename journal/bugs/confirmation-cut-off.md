# A final best was confirmed after its client had ended

**Found by** a reading of the fix for [beaten results](final-result-beaten.md). It was not seen in a job.

**Cause.** If a replica is away when a group is closed, it may hold a late selection, and two new disks could copy that before the closure.
A confirmation of the best prevents this. It was saved in the background, so the client's exit could cut it off, and a failure was only logged.

**Fix.** `Client::close` returns a best only once all replicas are closed at it, or the confirmation is saved. Otherwise the result is stale.

**Cost.** One more read of each group within `--time`. With a replica away, also up to 100 ms and one save.

**Test.** `a_final_best_is_confirmed_though_its_client_ends_at_once` (regraft), which fails without the fix.
