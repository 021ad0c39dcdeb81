# `fetch` blamed the owner for full disks

**Found by** the [first trial](../union/first-trial.md) of the union.

**How it showed.** After a restart on full disks, `fetch` of a running job wrote the inputs, with the fault "that node does not own the circuit".

**Cause.** The fault was the reason why the owner gave no result, and not why the replicas gave none.

**Fix.** `fetch` surveys the nodes once, as `optimize` does, and names what is wrong with those that hold the circuit.

**Left.** The gain still waits for room. [Files are served](full-disks-hid-results.md) from a log that cannot be written, since their hashes vouch for them.
A circuit's replica may show only what is saved, and after a start it learns that from its peers, which it may not speak to before it has logged that start.
A reader without peers would show diffs that were never saved. That needs a kind of read of its own, which has not been built.

**Tests.** `a_fetch_of_a_running_job_names_the_full_disks_that_keep_its_best`, and `known_issue_a_running_jobs_best_cannot_be_read_from_full_disks` for what is left.
