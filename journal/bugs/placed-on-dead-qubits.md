# A free layout used qubits that are dead, or that the device lacks

**Found by** a tester of layouts and the checker.

| How it showed | Cause | Fix |
|---|---|---|
| With no map, a qubit of `$10` to `$12` moved to `$0`. | Every number counted as live. | Only those that the input uses do. |
| A circuit on `$40` and `$41`, placed on five qubits, began with `id $41;`. | The register was as wide as the input. | It is as wide as the map. Barriers and delays lose the idle qubits that do not fit. |
| A Braket qubit whose gates cancel got its `i` on a dead site. | It was placed as idle, but written as busy. | `busy_qubits` counts it, for the placer and the checker. |

`verify` refuses all three.

**Cost.** A proof must say how many places its register leaves out, so proofs are of version 5. A layout's lists may have numbers past the result's last qubit.

**Tests.** `regraft/tests/local/layouts/devices.rs`.
