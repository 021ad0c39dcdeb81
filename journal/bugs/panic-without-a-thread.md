# Commands panicked if they could not start a thread

**Found by** someone whom the fix, `a641bd7`, does not name. This entry comes from a reading of the history.

**How it showed.** With the fix taken out and the fourth thread refused, the process panics and exits 101, where the manual promises exit 2 and the cause.

**Cause.** The runtime starts such threads on demand, and panics if the first cannot start. Loading the library is such work.

**Fix.** `optimize` starts one such thread before anything else, and reports a failure as "cannot start a thread". While the runtime has one, further work waits for it.

`fetch`, `explain`, `generate`, `store export` and a node had the same mistake with the pool for parallel work, which started at its first use and
panicked at every use after a failure. They start it first.

**Cost.** A node starts those threads up to 10 s sooner.

**Test.** `a_run_never_panics_whichever_thread_is_the_first_that_cannot_start` and `no_other_command_panics_if_no_thread_can_start`.
