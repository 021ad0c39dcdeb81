# A circuit went unsearched while others got second turns

**Found by** a reading of the manual's limits, and shown by a tester of the clients' record: five nodes on one busy core, four small circuits and `--time 2s`.

**Cause.** Traces show a worker that takes a circuit's first lease and then gets no core for 600 ms, while the others search the job's other circuits again and again. Nothing called them over:

- A warden stopped asking for good once a circuit had a lease, even if that lapsed because its holder had died.
- The lease's time counted as search, so the circuit's quote looked like any other's.
- A later warden at work for the job waited eight notices for each rank, even with no nearer ward to see to. In a short job it never asked.
- A worker's first request ran on its own thread, whose priority is low, and so waited for a core at each step.
- A small circuit's first pass was not published until the lease's walks and scouting had paused. A starved worker often never got that far in its process's first jobs.
- With no starvation at all, a circuit with no gates was quoted as worthless, so no worker with a tile ever left for it.

**Fix.** Every circuit is worth a gate at least. Wardens ask until a search is reported. A small circuit's first lease that is overdue counts as a millisecond, which ranks it next after circuits with no lease. A
warden whose nearer wards have leases turns to the next. The first request runs on the node's runtime. A first pass of under 2,000 gates is published at once, unless its turn is brief anyway. If a circuit on a cluster still ends unsearched, and its first pass was lost or
silent for a second, it has a `fault` and the exit code is 1. That does not hold in a job which had no time for some other circuit: at first it did, and a starved batch of 700 ended with four faults among hundreds of warnings.

Starvation can also keep a circuit from being sent at all, as a run of the project's own tests showed. No scheduling helps then. So on a cluster any unsearched circuit has a `fault` if
the job had ample time: 2 s at least, and a second, 0.2 s for each circuit and 70 s for each million gates.

**Cost.** A first pass of under 2,000 gates may be done twice on a busy machine, and is one more small save. Wardens ask four times a second during a long first pass. A short job on an
overloaded or distant cluster now exits with 1 where it had warned.

**Left.** In a job with less than ample time, or without a cluster, a starved circuit may pass for one that lacked time.

**Tests.** `a_circuit_that_had_ample_time_and_no_search_is_a_fault` (regraft); `an_untouched_circuit_with_no_gates_comes_before_second_turns`,
`an_overdue_first_pass_of_a_small_circuit_calls_for_a_rival_and_is_then_a_fault`,
`the_first_pass_of_a_small_circuit_can_be_published_before_any_other_search` and `a_warden_whose_nearer_wards_have_leases_turns_to_the_next_and_back_if_a_lease_is_lost` (job).
