# Circuits that had moved and were never searched had no fault

**Found by** a tester of the core.

**How it showed.** Three of eight storing nodes died early in a batch of 70 circuits. All moved to new groups, too late for 32 to be searched. Those had no `fault`, and the job exited 0 with a warning that blamed the time.

**Cause.** The client asked only after the groups that a circuit had at the end, which were healthy. It also kept only their last error.

**Fix.** It asks after every group that it has followed. If it has given one up as out of reach, that is a fault too, though the nodes are back whenever it asks.

**Cost.** Such a job exits 1, even if it would have had no time for those circuits anyway.

**Test.** `nodes_that_die_before_any_search_are_named_though_the_circuit_has_moved` (regraft), seen to fail.
