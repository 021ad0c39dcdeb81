# A test's node could not listen on its port

**Found by** a run of CI: `a_node_with_an_empty_disk_keeps_only_its_newest_circuits_awake` failed with `AddrInUse` as its nodes first started.

**Cause.** Six tests asked the system for a free port, closed it, and then started a node on it. Meanwhile any other test's connection could be given that
port. Three others kept their ports, each with a copy of the same code.

**Fix.** `regraft_node::testing::reserved_address` keeps the port bound, without listening, until the process ends. All of these tests use it.

**Cost.** None to the program. **What failed.** Nothing. The race was seen once and was not provoked again.

**Test.** `a_reserved_port_is_taken_before_and_after_its_listener`.

**Again, with `cluster up`.** A node of `nor_does_one_that_an_earlier_release_has_run` found its port taken after four seconds down. That range is below the system's own, and
other tests' clusters draw from it. The tests now keep a stopped node's port bound, and `cluster up` passes over any port that is bound or has just been closed.
