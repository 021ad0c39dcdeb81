# The plugin took a result of Qiskit's that the device could not run

**Found by** CI, once: `test_the_plugin_needs_no_device_library` got a gate on three qubits from a line with no basis.

**Cause.** The plugin falls back on Qiskit's own stage where that leaves fewer two-qubit gates, and took it for granted that this result fits the device. Without a basis, Qiskit neither opens nor routes a `ccx`.
It counted as six gates, where a line needs seven or more. So Qiskit's result won whenever the search had too little time to make up the difference, and always for a lone `ccx`.

**The same mistake.** Qiskit also routes over pairs and qubits with an error of 1. That needs fewer gates than going round them, so the plugin returned a circuit on a dead pair, which the manual rules out.

**Fix.** Qiskit's result counts only if all its gates are on pairs of the map, and none is on anything dead.

**Tests.** `test_the_plugin_routes_a_wide_gate_that_qiskit_leaves_whole` and `test_the_plugin_stays_off_what_is_dead_though_qiskit_has_fewer_gates_there`. No search can close the gap in either, so neither depends on time.
