# A circuit that waited to be placed missed its deadline, or got no result

**Found by** random batches with manifests, stopped at random moments.

- An urgent job of 10 s with `--layout free` came during a job of 20 minutes that had six circuits to place on three nodes. It got no result, and still ran 20 s after its deadline.
- `stop` after 13 s failed all six with "interrupted before it was routed". Ctrl-C did the same to a local run.

**Cause.** All jobs on a node shared one queue for placing, in which a circuit of a long job takes up to a minute. And a stop ended even the first route, though the searches that come before it may take most of that minute.

**Fix.** Each job has its own queue. A circuit of up to 20,000 `cx` gets its first route even after a stop. A larger one still fails, since a stop must be prompt.

**Cost.** A node may place as many circuits at once as it has cores, for each job.

**Test.** `a_short_job_passes_circuits_that_wait_to_be_placed_and_a_stop_routes_those`
