# A kill during a group's removal left its folder for ever

**Cause.** A deleted group's files were removed one by one. Once the file that names its job had gone, nothing knew the rest as a deleted group's.
That took room, and an unknown folder also keeps the node from pruning libraries. Killing an upgrade at each of its syncs, renames and removals found it, in three of 85 runs.
The node's own removal of any deleted group was the same code.

**Fix.** One function renames the folder to `ID.removed` first, and a node that starts removes all such folders.

**Cost.** One rename for each group.

**Test.** `a_node_that_is_killed_while_it_removes_a_deleted_group_removes_the_rest`
