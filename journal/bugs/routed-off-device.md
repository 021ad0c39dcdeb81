# A routed circuit came back off its device

**Found by** a reading of the manual's limits; a tester of the clients showed it, and the one-way gates.

**How it showed.** By default, a circuit routed for a device with triangles got pairs that the device lacks. On a one-way device, gates came back reversed.
A Fourier transform was routed for 37 maps: every distinct one of Qiskit's fake devices, some of its lattices, a star and IBM's Tokyo and QX2. 19 results could not run.

**Cause.** `auto` freed any circuit with a triangle or five neighbours, and nothing knew of directions.

**Fix.** `auto` keeps the pairs of a star, and of any graph with at most eight neighbours a qubit in which every part has a qubit with at most four: that holds
for any part of a grid with both diagonals. A Toffoli shows that a circuit is not routed, so with one the test of a grid remains. The spelling turns a gate round, by a rule,
if the input uses its pair only the other way. All 37 results run. If the spelt result would be dearer than the input, the input is handed out.

**Cost.** Each figure is one run of `regraft optimize --tries 2M`, against e74ece1.

| Circuits | Newly kept on their pairs | Two-qubit gates left in those | All gates |
|---|---:|---|---|
| Nam's 26, which have no Toffoli as written | 15 | 633 to 667; `barenco_tof_10` 70 to 84 | 1,600 to 1,935 |
| 39 public ones | 1, `mcry_table_n9` | 24,346 to 22,528 | 70,235 to 64,996 |

Directions cost no two-qubit gates, and some others: `heisenberg_n225` ends at 5,711 gates for 4,443, `surface_d11` at 9,155 for 5,981, and three more that were
on their pairs already are unchanged. The 37 routed circuits, at 100,000 tries, end at 28,686 for 20,578. `--coupling all` avoids both costs.

**What failed.** Directions in the ledger would refuse most swaps and bridges. A pair used both ways does not show that all are two-way, so it frees no other pair.

**Tests.** `crates/qasm/tests/devices.rs`, `a_routed_circuit_keeps_to_its_pairs_and_their_directions`, `an_earlier_result_against_the_inputs_directions_is_not_kept`,
`turning_gates_round_never_makes_a_result_dearer_than_its_input`.
