# Nodes did not route with the built-in library

**How it showed.** In a comparison with the last release, a cluster left 289,000 to 294,000 two-qubit gates of a batch, against 242,000 to 244,000. Nearly all of the
difference was in routed circuits. Runs without a cluster were as before, and all 181 tests of clusters passed. It was never released.

**Cause.** So that simulated nodes need not each compile the library, workers took their search memory from a shared one, by `Memory::blank`. Its comment said
"another for the same library". But it was made for the search within a lap of routing, and so leaves out the routing rules.

**Fix.** `Memory::fresh` keeps them, and `blank` says that it does not.

**Cost.** None.

**Tests.** `a_shared_memory_routes_and_searches_just_as_a_new_one_does` (job) and `a_routed_circuit_gains_as_much_on_a_cluster_as_in_one_process` (regraft), both seen to fail.
