# A kept result had the idle qubits of another input

**Found by** a tester of the clients, as a lead.

**How it showed.** After `i q[2];` was added to a Braket file, a rerun kept the earlier result, in which Braket does not see that qubit.

**Cause.** `Frame::is_written_like` did not compare the qubits that have a gate.

**Fix.** It does, so the kept gates are written again for the new input. `verify` accepted either file [until later](verify-ignored-what-readers-go-by.md).

**Cost.** None.

**Test.** `test_a_rerun_gives_braket_the_idle_qubits_of_the_new_input`, seen to fail.

**Not ours.** The same tester saw Braket's simulator give different states for 54 of 440 generated inputs and their results. With the gates that Braket's own parser lists
multiplied out in NumPy, 52 pairs are equal, and the simulator is wrong on their inputs. The other two have `pow(n) @ ctrl @ gphase`, where Braket drops the power.
