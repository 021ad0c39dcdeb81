# Three faults in the results of files with no include

**Found by** a tester of the connectors, in the fixes that joined whole statements and left the include out.

| How it showed | Cause | Fix |
|---|---|---|
| PyZX refused `c = measure q;`, where the input had `measure q -> c;` | A joined measurement had one form. | The frame notes which registers had the arrow. |
| `h q[0]; reset q;` came back as two resets, which PennyLane refuses | Parts were joined only in the order of their indices, and resets keep none. | A reset's parts are joined in any order. |
| A file with its own `rz` and `ecr` got no result: `rz_custom` was defined twice | The `rz` in the definition of `ecr` was taken for a register's name. | Only texts outside definitions are searched for such names. |

**Cost.** None. The stored frame's format 6 has one more list, and no release has it.

**Tests.** `test_pyzx_reads_a_whole_measurement`, `test_pennylane_reads_a_whole_reset_whose_parts_have_changed_places`, `test_an_own_rz_in_a_condition_gets_a_result_beside_an_own_ecr`.
