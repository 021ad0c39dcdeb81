# A test's node could not listen on its port

**Found by** a run of CI: `a_node_with_an_empty_disk_keeps_only_its_newest_circuits_awake` failed with `AddrInUse` as its nodes first started.

**Cause.** Six tests asked the system for a free port, closed it, and then started a node on it. Meanwhile any other test's connection could be given that
port. Three others kept their ports, each with a copy of the same code.

**Fix.** `regraft_node::testing::reserved_address` keeps the port bound, without listening, until the process ends. All of these tests use it.

**Cost.** None to the program. **What failed.** Nothing. The race was seen once and was not provoked again.

**Test.** `a_reserved_port_is_taken_before_and_after_its_listener`.
