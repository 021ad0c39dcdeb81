# An unchanged result kept a `cz` against the map

**Found by** the tester of devices.

**How it showed.** Under `--layout free` on the map `0 1`, `h q[0]; cz q[1],q[0];` came back as it was, and Qiskit's check of directions refused it. So did `rzz` and `iswap`.

**Cause.** Whether an input suits the map went by the directions that its lowered gates would be turned to. Its text stayed eligible as the result. That way out also skipped the checks of the device, which were spread over three places.

**Fix.** An input with any gate written against the map does not suit it. Every staged file, searched or unchanged, is now held to its pairs, directions and live qubits by one function, `check_device`, as it has been read back.
Held gates need no check there: they are fences to the ledger, and the file is compared with its graph.

**Cost.** Such an `rzz` becomes two `cx`, unless another layout has it the right way round.

**Tests.** `a_symmetric_gate_against_the_map_does_not_come_back_as_it_is_written`, `a_circuit_that_would_not_run_on_its_device_is_refused`.
