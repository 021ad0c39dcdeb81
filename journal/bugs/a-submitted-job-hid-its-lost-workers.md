# A submitted job hid the loss of its workers

**Found by** the port of the tests of 0.3.0 for faults that last.

**How it showed.** All workers died after a circuit's first gain. `wait` and `fetch` named no fault, and exited with 0.

**Cause.** Only the client of `optimize` surveyed the nodes, and a submitted job has none.

**Fix.** The owner asks control in the middle of the job, and for as long as that hears no search thread. If that lasts to the deadline, the result has the fault, and `fetch` exits with 1.
`wait` reads the faults from the results and names them. Its exit code still says only whether all are final, since scripts go on to `fetch` by it.

**What lost.** The client's whole survey in each owner. That is a call from every circuit to every node.

**Cost.** One question to control for each circuit. `wait` makes two small reads for each.

**Left.** Workers that control hears, but that cannot reach the replicas, and an owner that begins after the middle.

**Tests.** `a_submitted_job_whose_workers_die_after_its_first_gain_has_a_fault` and `a_submitted_job_whose_workers_come_back_or_die_late_has_no_fault`.
