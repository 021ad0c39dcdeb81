# A host's shutdown did not wait for its replicas

**Found by** a review of the tests, by a model.

**How it showed.** It had made no test fail. But tests move a host's folders right after `Host::shut_down`, while a replica could still write there.

**Cause.** It only closed the replicas' inboxes.

**Fix.** A host with a data folder waits until its pool is idle. The copies in `jobs` and `inputs` are written outside the pool, and are not waited for.

**Cost.** None for the program: its local host has no folder, and must not delay the exit.

**Test.** `a_shutdown_returns_only_once_the_replicas_have_closed`
