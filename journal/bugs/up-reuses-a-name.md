# `cluster up` could not add a node after one was retired

**Found by** a tester of the operator's tools, by reading.

**How it showed.** With `node5` of seven removed, `up --nodes 7` failed with "two nodes are named node6".

**Cause.** A new node was named after the number of nodes.

**Fix.** Names that are taken are skipped. It costs nothing.

**Test.** `up_and_down_go_on_after_a_node_in_the_middle_is_retired`.
