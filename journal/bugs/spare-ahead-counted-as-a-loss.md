# `status --wait` failed for ever beside a spare of 0.3.0

**Found by** a test that was made to wait for `status` after the import. It showed in two ways, and only the first was known.

| The group | `status` said |
|---|---|
| Only its spare holds it | No replica has anything of it. If its nodes were dead, they could not be removed either. |
| Its spare has one diff more | No replica has a best that was read. That was false: `store best` gave it, fresh. |

**Cause.** Which group a spare stands for was only in the circuit's lineage, which control does not read.

**Fix.** Control keeps the pairs. A best counts as lost only if the spares lack it too. A group that is [left to its spare](../late-folders.md#a-group-that-only-its-spare-holds) is a remark, and holds up no node.

**Tests.** `a_stored_group_is_read_from_its_spare_if_that_is_ahead_or_is_all_that_is_left` and `nothing_waits_for_the_dead_nodes_of_a_group_that_has_a_spare`.
