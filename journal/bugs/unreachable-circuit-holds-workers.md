# A circuit that was out of reach held up workers

**Found by** a tester of jobs, by reading. A worker waited 20 s for the root of such a circuit, and might then draw it again. A fetch of a library held a lock that all of the node's workers need.

**Cause.** The fetch was part of the request for a lease, and the lock was taken before it.

**Fix.** The fetch runs on its own, and after a second the circuit is left for others until it ends. The lock is taken after the fetch. A request ends when its circuit closes.

**Cost.** A node may fetch a new library more than once.

**Test.** `a_circuit_whose_setting_does_not_come_is_left_for_others`. The lock has none.
