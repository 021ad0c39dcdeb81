# The plugin took a result of Qiskit's that the device could not run

**Found by** CI, once: `test_the_plugin_needs_no_device_library` got a gate on three qubits from a line with no basis.

**Cause.** The plugin falls back on Qiskit's own stage where that leaves fewer two-qubit gates, and took it for granted that this result fits the device. Without a basis, Qiskit neither opens nor routes a `ccx`.
It counted as six gates, where a line needs seven or more. So Qiskit's result won whenever the search had too little time to make up the difference, and always for a lone `ccx`.

**The same mistake.** Qiskit also routes over pairs and qubits with an error of 1. That needs fewer gates than going round them, so the plugin returned a circuit on a dead pair, which the manual rules out.

A third case came from 120 seeded transpilations. The stage was built without the map, to keep it from moving qubits. That also took away its step that turns gates round, and Qiskit 2.6 needs that step inside a block of control flow. So its result had `ecr` against a one-way pair.

**Fix.** Qiskit's result counts only if the target has each of its instructions, or without a target if all are on pairs of the map. None may be on anything dead. The stage keeps its map, and a named layout method keeps it from moving qubits.

**Tests.** `test_the_plugin_routes_a_wide_gate_that_qiskit_leaves_whole` and `test_the_plugin_stays_off_what_is_dead_though_qiskit_has_fewer_gates_there`. No search can close the gap in either, so neither depends on time. `test_the_plugin_takes_qiskits_shorter_block_along_a_one_way_pair` has the third case. All were seen to fail.
