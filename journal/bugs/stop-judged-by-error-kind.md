# A failed sync did not always stop the node, and a failed read did

**Found by** a tester of the store and a tester of the operator's tools.

**How it showed.** After a sync failed with EACCES the node acknowledged the entry. One circuit's unreadable log stopped the node at every start.

**Cause.** The error's kind decided, and not the call that gave it.

**Fix.** Every failed write or sync stops the node, as does a full or read-only disk. Anything else stops one replica.

**Cost.** None.

**Tests.** `only_a_failed_write_stops_the_node_whatever_the_error`.
