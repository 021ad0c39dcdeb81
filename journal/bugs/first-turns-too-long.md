# Half of a huge batch was never searched

**Found by** the promise check `huge-batch`: 702 small circuits, 45 s, six nodes of one thread.

**How it showed.** Over 300 circuits came back unsearched, in two runs of two.

**Cause.** `--coupling auto` [keeps circuits of five qubits on their pairs](routed-off-device.md). Under a coupling, routing and the scouts begin at once, and each
holds its worker beyond the lease, up to the circuit's whole share of the time. So the first turns alone used up the job. Any batch of many routed circuits was open to this.

**Fix.** A tile whose wires are all coupled to each other is searched with no coupling, unless the library has a gate that it cannot turn round. The store, the
spelling and the report still have the coupling. And a first turn includes no routing and no scout if the circuit's share of the time left is under a second and another of
its job may have had no turn. The check then held.

**Cost.** In such a batch a routed circuit is walked before its first lap, which blurs its swaps, and it has no lap if it gets no second turn. On 300 routed circuits, one local run each: in 10 s, 48 gain nothing where 116 did, and 12,194 two-qubit gates go where 11,355 did; in 25 s, 13,787 go where 14,625 did.

**What failed.** It does not bring back the gain of circuits that `auto` keeps on only some pairs: twenty generated ones lose 3,511 gates at 50,000 tries, and 3,916 with `--coupling all`.

**Tests.** `a_coupling_of_all_pairs_is_searched_as_none`, `a_brief_turn_has_its_first_pass_and_is_routed_only_once_renewed`,
`a_first_turn_is_brief_only_while_time_is_short_and_another_circuit_has_had_none`.
