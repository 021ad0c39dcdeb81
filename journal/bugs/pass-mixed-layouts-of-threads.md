# One Qiskit pass in two threads mixed their layouts

**Found by** the tester of the clients, a model. A result came back with another circuit's layout, or none, so its bits were read from the wrong qubits.

**Cause.** The pass read and wrote `self.property_set` after the program had run. Qiskit keeps that on the pass, and each call overwrites it.

**Fix.** The properties are an argument. Under a pass manager, which can only hand them over in the attribute, a copy of the pass runs.
Reading the attribute at the start of `run` would have left a short race.

**Cost.** A pass manager's callback gets that copy.

**Test.** `test_each_thread_gets_its_own_layout`
