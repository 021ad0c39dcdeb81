# A cat state with no reset was only partly held

**Found by** a tester of devices, as a lead: 12 of 315 forms of Steane's code.

**How it showed.** 18 of 30 gates were held where each cat qubit meets two data qubits, and 48 of 60 where the cat is decoded before it is measured. The search was free to reorder the others.

**Cause.** The sign of a cat state asks that each of its qubits ends by meeting one data qubit. In these forms some qubits passed for probes or flags, and the rest for nothing.

**Fix.** Each qubit of a cat state first meets the one that it copies. So a hold spreads along first meetings, among qubits that have only Clifford gates and whose measurement reads out what they met.

**Cost.** A Clifford circuit that is measured whole, and in which some qubit passes for an ancilla, may have more gates held.

**Test.** `a_cat_state_is_held_whole_however_it_is_used`.
