# A node whose peers were all dead was ready, and full disks were being copied to

**Found by** model testers.

**Cause.** `/readyz` went only by the node's own replicas, which stay caught up. `status` counted each running holder that was behind as a copy under way.

**Fix.** A voter that has no leader pings the other voters, and is not ready if none answers. A holder whose disk is full counts as no copy.

**Cost.** While control has no leader, a probe can take 7 s.

**Tests.** `test_a_node_whose_peers_are_all_dead_is_not_ready` and `a_replica_on_a_full_disk_is_not_being_copied`.
