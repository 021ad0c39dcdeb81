# Two kinds of result with no include could not be read

**Found by** the fleet line's tests, when they were run on the release's writer.

| Input | Result | Fix |
|---|---|---|
| `gate f a,b { barrier a,a; }` | `barrier_on_2 q[0],q[0];`, which no reader takes | A barrier that names a qubit twice is not put back into a gate. |
| OpenQASM 2 with its own exact `sdg`, called under a condition | `if(c==1) sdg q[0];` with neither an include nor the definition | The file's own definition is kept for each gate that Braket lacks. |

**Tests.** `a_barrier_in_a_gate_stays_in_one_for_braket`, `a_result_in_openqasm_2_has_an_include_only_if_braket_cannot_read_its_input`.
