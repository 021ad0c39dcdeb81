# A client aborted on a batch that its budget had admitted

**Found by** a tester of the night.

**How it showed.** 300 circuits of 3 million gates under `ulimit -d` 1100 MiB: the client grew all through the search, and aborted after 100 s with no result and no report. `fetch` aborted under 700 MiB.

**Cause.** The budget charged input gates only. The client also grows with every diff, its buffers were sized for a large machine, and nothing measured it. `fetch` took 16 circuits at once, whatever their size.

**Fix.**
- Below 4 GiB the buffers shrink with the limit, and large blocks are unmapped when they are freed. The tester's job now runs to its end, at 880 MiB mapped.
- `client/headroom.rs` measures the process every 10 ms, by what each limit counts. Near the limit it ends the search with a fault, and nearer still it takes no more diffs.
- A block that a `ulimit` refuses ends the search too, and is waited for, up to 20 s.
- `fetch` takes circuits in turns that fit.

**What lost.** A margin alone. A local search maps 85 MiB at one stroke for 300,000 gates, and one run aborted after it had been told to end. The threads that close 300 circuits can take all of a margin too.

**Cost.** A run that would have peaked within a sixteenth of its limit, plus 64 bytes for each gate of the largest circuits (one for each thread), now ends early. Below 4 GiB more ledger entries go to disk,
and proofs are written in shorter blocks, except with `--tries`. A process that cannot go on aborts 20 s later than it did.

**Left.** A control group kills without refusing first, so only the margin guards against it. Other processes' memory is not counted. An input that left no room to set up its search [still aborted](search-setup-aborted.md).

**Tests.** `a_search_that_outgrows_its_memory_ends_early_with_a_result_and_a_report`, `a_client_that_nears_its_limit_ends_the_job_and_writes_every_result`, `fetch_takes_circuits_in_turns_that_fit_and_fails_only_one_that_cannot`.

**Afterwards.** `fetch` believed any announced size, and refused a circuit that was announced with more gates than one can have. The fuzz target `announcement` showed it. Such a size now counts as unknown.
