# `optimize` panicked if it could not start a thread for blocking work

**Found by** someone whom the fix, `a641bd7`, does not name. This entry comes from a reading of the history.

**How it showed.** With the fix taken out and the fourth thread refused, the process panics and exits 101, where the manual promises exit 2 and the cause.

**Cause.** The runtime starts such threads on demand, and panics if the first cannot start. Loading the library is such work.

**Fix.** `optimize` starts one such thread before anything else, and reports a failure as "cannot start a thread". While the runtime has one, further work waits for it.

**Cost.** None.

**Test.** `a_run_never_panics_whichever_thread_is_the_first_that_cannot_start`.
