# All owners of a node with `search=no` shared one core

**Found by** a night on 400 machines, where half of the owners started on workers. A model's review found the second half.

**Cause.** The planner and the node both took a node's cores from its search threads, and no threads counted as one. So all owners of an eight-core storing node also took turns at one core.

**Fix.** Such a node's owners use its cores, up to one for each 256 MiB. It says how many in each heartbeat, so nothing new is stored.

**Cost.** A new leader counts one core until it has heard the node.

**Test.** `storing_nodes_own_as_much_as_their_memory_and_their_cores_allow` (control).
