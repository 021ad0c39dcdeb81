# No job could be deleted once the disks were full

**Found by** a tester of the core.

**How it showed.** Five equal nodes filled at once, and exited at every start.

**Cause.** No room was kept back, and the first failed write of any circuit stopped the node before a tombstone could be saved.

**Fix.** A node keeps 1 MiB back. A start on a full disk gives it to the catalogue, and opens no circuit until there is room again.

**Cost.** 1 MiB a node. After a deletion the other circuits come back within a minute.

**Tests.** `a_full_disk_gives_up_the_room_and_opens_no_circuit_until_there_is_more`.
