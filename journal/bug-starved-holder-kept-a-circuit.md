# A circuit went unsearched while others got second turns

**Found by** a reading of the manual's limits, and shown by a tester of the clients' record: five nodes on one busy core, four small circuits and `--time 2s`.

**Cause.** Traces show a worker that takes a circuit's first lease and then gets no core for 600 ms, while the others search the job's other circuits again and again. Nothing called them over:

- A warden stopped asking for good once a circuit had a lease, even if that lapsed because its holder had died.
- The lease's time counted as search, so the circuit's quote looked like any other's.
- A later warden at work for the job waited eight notices for each rank, even with no nearer ward to see to. In a short job it never asked.
- A worker's first request ran on its own thread, whose priority is low, and so waited for a core at each step.

**Fix.** Wardens ask until a search is reported. A small circuit's first lease that is overdue counts as a millisecond, which ranks it next after circuits with no lease. A
warden whose nearer wards have leases turns to the next. The first request runs on the node's runtime. If a circuit on a cluster still ends unsearched, and its first pass was lost or
silent for a second, it has a `fault` and the exit code is 1. That does not hold in a job which had no time for some other circuit: at first it did, and a starved batch of 700 ended with four faults among hundreds of warnings.

**Cost.** A first pass of under 2,000 gates may be done twice on a busy machine. Wardens ask four times a second during a long first pass.

**Left.** If the first holder and its rival both get no core in a job's last second, that still counts as lack of time.

**Tests.** `an_overdue_first_pass_of_a_small_circuit_calls_for_a_rival_and_is_then_a_fault` and
`a_warden_whose_nearer_wards_have_leases_turns_to_the_next_and_back_if_a_lease_is_lost` (job).
