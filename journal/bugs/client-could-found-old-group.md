# The client key could make a wiped replica ready

**Found by** a tester of the operator's tools, by reading.

**How it showed.** A client could ask a wiped node for its start ID, and send it back as a founder's list.

**Cause.** Any list with the start ID was believed.

**Fix.** A node tells its start only after it has read the catalogue from a majority. It takes no list for a group that it knew of by then, or whose log has an earlier start.

**Cost.** A node takes no new group until it has read the catalogue.

**Tests.** `a_founder_cannot_make_a_wiped_replica_ready`, `a_founder_cannot_spare_an_old_disk_its_catching_up`.
