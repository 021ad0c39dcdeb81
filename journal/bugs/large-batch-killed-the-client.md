# A batch that did not fit in memory killed the client

**Found by** a reading of the manual's limits.

**How it showed.** With 80 circuits of 4 million gates in all and a limit of 2.5 GB, `optimize` aborted after 3 s, with no report and no cause but a failed allocation.

**Cause.** A timed job holds all its circuits, and took each whatever was left.

**Fix.** Each circuit sets aside an estimate as it is read, from the least of the machine's memory, its control groups' limits and half of the process's own (`client/memory.rs`).
One that does not fit fails with that cause, and the rest are written. A lone input is always tried.

**Cost.** A batch near the limit, or over half of a `ulimit`, may be refused in part though it would have fitted.

**What failed.** Counting on two thirds of a `ulimit`: the allocator maps a GiB at a time, and the run above still died, with 1.3 GiB in use.

**Still open.** Memory grows with the batch, and a [bound](../client-memory.md) needs circuits that sleep: `known_issue_the_client_holds_every_circuit_in_memory`. The estimate is no guarantee, so the client also [measures itself](client-outgrew-its-budget.md). It leaves out
the inputs that are being read, other processes, and a search that takes unusually much.

**Tests.** `circuits_that_would_not_fit_in_memory_fail_and_the_rest_are_written`, seen to abort, and those of `memory.rs`.
